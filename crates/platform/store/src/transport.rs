//! When a call to S3 is given up.
//!
//! The library's timeout is for a whole call, which a slow line can never meet with a large object. Here it is for silence.

use std::{pin::pin, sync::Arc, time::Duration};

use object_store::{
    ClientConfigKey, ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
        ReqwestConnector,
    },
};
use tokio::time::timeout;

/// The library does not show how far an upload has come. So its silence begins once a line of 1 Mbit/s, shared with the
/// other uploads, would have carried it. TCP ends one whose bytes are not taken.
const LINE_BYTES_PER_SECOND_MIN: usize = 128 << 10;

#[derive(Debug)]
pub(crate) struct Transport {
    /// It gives up after a silence, counted from the start of the call.
    reader: HttpClient,
    /// Each upload holds a clone, which counts them.
    writer: Arc<HttpClient>,
    silence_max: Duration,
}

impl Transport {
    pub fn new(options: &ClientOptions) -> object_store::Result<Self> {
        let setting = options.get_config_value(&ClientConfigKey::Timeout);
        let silence_max = setting.map_or(Ok(Duration::MAX), |text| humantime::parse_duration(&text));
        let silence_max = silence_max
            .map_err(|error| object_store::Error::Generic { store: "AWS_TIMEOUT", source: error.into() })?;
        let (connector, options) = (ReqwestConnector::default(), options.clone().with_timeout_disabled());
        let writer = Arc::new(connector.connect(&options)?);
        Ok(Self { reader: connector.connect(&options.with_read_timeout(silence_max))?, writer, silence_max })
    }
}

#[async_trait::async_trait]
impl HttpService for Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let mut unsent_bytes = request.body().content_length();
        if unsent_bytes == 0 {
            return self.reader.execute(request).await;
        }
        let writer = self.writer.clone();
        let mut upload = pin!(async {
            let (head, body) = writer.execute(request).await?.into_parts();
            Ok(HttpResponse::from_parts(head, body.bytes().await?.into()))
        });
        let share = || LINE_BYTES_PER_SECOND_MIN / (Arc::strong_count(&writer) - 1);
        while let Some(rest) = unsent_bytes.checked_sub(share()) {
            unsent_bytes = rest;
            if let Ok(answer) = timeout(Duration::from_secs(1), &mut upload).await {
                return answer;
            }
        }
        timeout(self.silence_max, upload)
            .await
            .map_err(|error| HttpError::new(HttpErrorKind::Timeout, error))?
    }
}
