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
const UPLOAD_SILENCE_MAX: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub(crate) struct Transport {
    /// It gives up after a silence, counted from the start of the call.
    reader: HttpClient,
    /// Each upload holds a clone, which counts them.
    writer: Arc<HttpClient>,
}

impl Transport {
    pub fn new(options: &ClientOptions) -> object_store::Result<Self> {
        let (connector, unlimited) = (ReqwestConnector::default(), options.clone().with_timeout_disabled());
        let writer = Arc::new(connector.connect(&unlimited)?);
        let silence_max = options.get_config_value(&ClientConfigKey::Timeout);
        let reading =
            silence_max.iter().fold(unlimited, |it, max| it.with_config(ClientConfigKey::ReadTimeout, max));
        Ok(Self { reader: connector.connect(&reading)?, writer })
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
        timeout(UPLOAD_SILENCE_MAX, upload)
            .await
            .map_err(|error| HttpError::new(HttpErrorKind::Timeout, error))?
    }
}
