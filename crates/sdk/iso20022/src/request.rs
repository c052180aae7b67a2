//! What a sese.023 or a sese.020 asks for.
//!
//! Each field is read, or is listed here as one that changes nothing. Any other rejects its message.

use keelhaul_clearing::{Date, REFERENCE_CHARS_MAX};
use serde::{Deserialize, Serialize};

use crate::{
    answers::{Reason, is_printable},
    document::{Document, Fields},
    state::{Digest, digest},
};

const INSTRUCTIONS: [&str; 4] = ["sese.023.001.09", "sese.023.001.10", "sese.023.001.11", "sese.023.001.12"];
const CANCELLATIONS: [&str; 3] = ["sese.020.001.06", "sese.020.001.07", "sese.020.001.08"];
/// What an answer quotes if its message had no usable identification.
pub const NO_REFERENCE: &str = "NONREF";

/// The values of `SctiesTxTp` that ask for no more than one delivery between two accounts.
const PURPOSES: [&str; 9] = ["TRAD", "NETT", "OWNE", "OWNI", "PORT", "COLI", "COLO", "PLAC", "SYND"];

/// Fields that only describe a trade, with all that is inside them.
const DESCRIPTIVE: &str = "TradDtls/TradId TradDtls/UnqTxIdr TradDtls/TradDt TradDtls/PlcOfTrad TradDtls/PlcOfClr \
    TradDtls/DealPric TradDtls/NbOfDaysAcrd TradDtls/InvstrCpcty TradDtls/TradOrgtrRole TradDtls/TpOfPric \
    TradDtls/AffirmSts FinInstrmId/Desc FinInstrmId/OthrId/Tp FinInstrmAttrbts QtyAndAcctDtls/AcctOwnr \
    QtyAndAcctDtls/SfkpgAcct/Nm QtyAndAcctDtls/SfkpgAcct/Tp SttlmParams/MktClntSd SttlmParams/SttlgCpcty \
    SttlmParams/HldInd/Rsn/AddtlInf SttlmAmt/AcrdIntrstInd SttlmAmt/StmpDtyInd SttlmAmt/BrkrgAmtInd \
    SttlmAmt/RsrchFeeInd OthrAmts OthrBizPties";
const DESCRIPTIVE_OF_PARTIES: &str = "Dpstry Pty1/Id Pty1/LEI Pty1/AltrnId Pty1/PrcgId Pty1/PrcgDt Pty1/SfkpgAcct/Nm \
    Pty1/SfkpgAcct/Tp Pty2 Pty3 Pty4 Pty5";
const DESCRIPTIVE_OF_CANCELLATION: &str = "MktInfrstrctrTxId PrcrTxId AcctOwnr SfkpgAcct/Nm SfkpgAcct/Tp CxlRsn \
    TxDtls/FinInstrmId/Desc TxDtls/FinInstrmId/OthrId/Tp TxDtls/TradDt TxDtls/DlvrgSttlmPties \
    TxDtls/RcvgSttlmPties TxDtls/Invstr TxDtls/SttlmAmt/CdtDbtInd";
/// Fields that may have the value that says what the venue does anyway.
const DEFAULTS: [(&str, &[&str]); 4] = [
    ("SttlmTpAndAddtlParams/RcncltnInd", &["false", "0"]),
    ("TradDtls/MtchgSts/Cd", &["NMAT"]),
    ("SttlmParams/Prty/Nmrc", &["0004"]),
    ("SttlmParams/HldInd/Rsn/Cd/Cd", &["PTYH"]),
];

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Side {
    Deliver,
    Receive,
}

impl Side {
    pub fn of(code: &str) -> Option<Self> {
        [Self::Deliver, Self::Receive].into_iter().find(|side| side.code() == code)
    }

    pub fn code(self) -> &'static str {
        self.pick("DELI", "RECE")
    }

    /// Which way the price goes.
    pub fn cash_code(self) -> &'static str {
        self.pick("CRDT", "DBIT")
    }

    pub fn pick<T>(self, deliverer: T, receiver: T) -> T {
        if self == Self::Deliver { deliverer } else { receiver }
    }
}

/// What is to be delivered, for what and when, as it was written.
#[derive(Debug)]
pub struct Terms {
    pub symbol: String,
    /// `FaceAmt` or `Unit`, and the number.
    pub quantity: (&'static str, String),
    /// The currency and the number.
    pub amount: Option<(String, String)>,
    pub date: Date,
}

#[derive(Debug)]
pub struct Instruct {
    pub side: Side,
    pub common_id: String,
    pub purpose: String,
    pub account: String,
    pub counterparty: String,
    pub terms: Terms,
    pub partial: bool,
    pub held: bool,
}

#[derive(Debug)]
pub struct Cancel {
    pub side: Side,
    pub has_payment: bool,
    pub account: Option<String>,
    pub servicer_id: Option<String>,
    pub terms: Option<Terms>,
}

#[derive(Debug)]
pub enum Request {
    Instruct(Result<Instruct, Reason>),
    /// With the request's own identification.
    Cancel(String, Result<Cancel, Reason>),
}

#[derive(Debug)]
pub struct Message {
    /// Of the instruction that it gives or cancels.
    pub tx_id: String,
    /// Of its fields, and so the same however they were encoded or wrapped.
    pub digest: Digest,
    pub request: Request,
}

impl Message {
    pub fn read(Document { kind, fields, header }: Document) -> Self {
        let (is_cancel, digest) = (kind.starts_with("sese.020"), digest(&(&kind, &fields)));
        let root = if is_cancel { "SctiesTxCxlReq/" } else { "SctiesSttlmTxInstr/" };
        let inside = |(path, value): (String, _)| match path.strip_prefix(root) {
            Some(path) => (path.to_owned(), value),
            None => (format!("Document/{path}"), value),
        };
        let (mut unread, mut header) = (Unread(fields.into_iter().map(inside).collect()), Unread(header));
        let tx_id = unread.identifier(if is_cancel { "AcctOwnrTxId/SctiesSttlmTxId/TxId" } else { "TxId" });
        let is_copy = header.take("CpyDplct").is_some_and(|it| it != "DUPL");
        let usable = if ![&INSTRUCTIONS[..], &CANCELLATIONS].concat().contains(&kind.as_str()) {
            let supported = "send sese.023.001.09 to 12, or sese.020.001.06 to 08";
            Err(Reason::new("OTHR", format_args!("{supported}: {kind} is not supported")))
        } else if is_copy {
            Err(Reason::new("OTHR", "the header's CpyDplct says that this is only a copy"))
        } else {
            tx_id.clone().map(drop)
        };
        let digest = if is_copy { self::digest(&digest) } else { digest };
        let tx_id = tx_id.unwrap_or(NO_REFERENCE.to_owned());
        let request = if is_cancel {
            let own_id = header.identifier("BizMsgIdr").unwrap_or_else(|_| tx_id.clone());
            Request::Cancel(own_id, usable.and_then(|()| unread.cancel()))
        } else {
            Request::Instruct(usable.and_then(|()| unread.instruct()))
        };
        Self { tx_id, digest, request }
    }

    /// A rejection that can quote no `TxId` names the file.
    pub fn in_file(mut self, name: &str) -> Self {
        if let Request::Instruct(Err(reason)) | Request::Cancel(_, Err(reason)) = &mut self.request
            && self.tx_id == NO_REFERENCE
        {
            *reason = Reason::new(reason.code, format_args!("{} (in {name})", reason.words));
        }
        self
    }

    pub fn unreadable(why: String, digest: Digest) -> Self {
        let request = Request::Instruct(Err(Reason::new("OTHR", why)));
        Self { tx_id: NO_REFERENCE.to_owned(), digest, request }
    }
}

struct Unread(Fields);

impl Unread {
    fn instruct(mut self) -> Result<Instruct, Reason> {
        let (side, has_payment) = self.movement("SttlmTpAndAddtlParams")?;
        let common_id = self.identifier("SttlmTpAndAddtlParams/CmonId").map_err(|it| it.coded("IIND"))?;
        let terms = self.terms("", "QtyAndAcctDtls/", "TradDtls/")?;
        match (has_payment, &terms.amount) {
            (true, Some((_, number))) if !is_zero(number) => {
                self.one_of("SttlmAmt/CdtDbtInd", "DMON", &[side.cash_code()])?;
            }
            (true, _) => return Err(Reason::new("DMON", "APMT needs a SttlmAmt above 0")),
            (false, Some((_, number))) if !is_zero(number) => {
                return Err(Reason::new("DMON", "FREE cannot have a SttlmAmt above 0"));
            }
            (false, _) => _ = self.take("SttlmAmt/CdtDbtInd"),
        }
        self.allow("SttlmAmt/ValDt/Dt", &[&terms.date.to_string()]);

        let parties = ["DlvrgSttlmPties", "RcvgSttlmPties"];
        let [own, other] = side.pick(parties, [parties[1], parties[0]]);
        let account = self.need("QtyAndAcctDtls/SfkpgAcct/Id", "SAFE")?;
        let counterparty = self.need(&format!("{other}/Pty1/SfkpgAcct/Id"), "ICAG")?;
        self.allow(&format!("{own}/Pty1/SfkpgAcct/Id"), &[&account]);
        self.allow("QtyAndAcctDtls/CshAcct/Prtry", &[&account]);
        // A BIC of 8 characters means the same as with XXX after it.
        let depositories = parties.map(|it| self.take(&format!("{it}/Dpstry/Id/AnyBIC")));
        if let [Some(one), Some(other)] = depositories
            && one.get(..8) != other.get(..8)
        {
            return Err(Reason::new("DEPT", "the two sides must have the same Dpstry"));
        }

        let purpose = self.one_of("SttlmParams/SctiesTxTp/Cd", "SETR", &PURPOSES)?;
        let partial = self.optional("SttlmParams/PrtlSttlmInd", &["PART", "NPAR"])? == "PART";
        let held = self.optional("SttlmParams/HldInd/Ind", &["true", "false", "1", "0"])?;
        DEFAULTS.iter().for_each(|(path, values)| self.allow(path, values));
        parties.iter().for_each(|it| self.skip(&format!("{it}/"), DESCRIPTIVE_OF_PARTIES));
        self.skip("", DESCRIPTIVE);
        self.finish()?;
        let held = held == "true" || held == "1";
        Ok(Instruct { side, common_id, purpose, account, counterparty, terms, partial, held })
    }

    fn cancel(mut self) -> Result<Cancel, Reason> {
        let (side, has_payment) = self.movement("AcctOwnrTxId/SctiesSttlmTxId")?;
        let has_terms = self.0.iter().any(|(path, _)| path.starts_with("TxDtls/"));
        let terms = has_terms.then(|| self.terms("TxDtls/", "TxDtls/", "TxDtls/")).transpose()?;
        let (account, servicer_id) = (self.take("SfkpgAcct/Id"), self.take("AcctSvcrTxId"));
        self.skip("", DESCRIPTIVE_OF_CANCELLATION);
        self.finish()?;
        Ok(Cancel { side, has_payment, account, servicer_id, terms })
    }

    fn movement(&mut self, parent: &str) -> Result<(Side, bool), Reason> {
        let code = self.one_of(&format!("{parent}/SctiesMvmntTp"), "OTHR", &["DELI", "RECE"])?;
        let payment = self.one_of(&format!("{parent}/Pmt"), "OTHR", &["APMT", "FREE"])?;
        Ok((Side::of(&code).expect("it is one of the two"), payment == "APMT"))
    }

    /// The arguments are the parents of the security and amount, of the quantity, and of the date.
    fn terms(&mut self, top: &str, of_quantity: &str, of_date: &str) -> Result<Terms, Reason> {
        let symbol = match self.take(&format!("{top}FinInstrmId/ISIN")) {
            Some(isin) => {
                self.skip(top, "FinInstrmId/OthrId");
                isin
            }
            None => self
                .take(&format!("{top}FinInstrmId/OthrId/Id"))
                .ok_or_else(|| Reason::new("DSEC", "FinInstrmId needs an ISIN or an OthrId"))?,
        };
        let quantity = ["FaceAmt", "Unit"]
            .into_iter()
            .find_map(|form| Some((form, self.take(&format!("{of_quantity}SttlmQty/Qty/{form}"))?)))
            .ok_or_else(|| Reason::new("DQUA", "SttlmQty/Qty needs a FaceAmt or a Unit"))?;
        let amount = match self.take(&format!("{top}SttlmAmt/Amt")) {
            Some(number) => Some((self.need(&format!("{top}SttlmAmt/Amt/@Ccy"), "DMON")?, number)),
            None => None,
        };
        let text = self.need(&format!("{of_date}SttlmDt/Dt/Dt"), "DDAT")?;
        // XML allows a time zone after a date, and it is the same day in any.
        let is_zone = |zone: &str| matches!(zone.as_bytes(), [] | [b'Z'] | [b'+' | b'-', _, _, b':', _, _]);
        let date = text.split_at_checked(10).filter(|it| is_zone(it.1)).and_then(|it| it.0.parse().ok());
        let date =
            date.ok_or_else(|| Reason::new("DDAT", format_args!("SttlmDt must be YYYY-MM-DD: {text}")))?;
        Ok(Terms { symbol, quantity, amount, date })
    }

    fn take(&mut self, path: &str) -> Option<String> {
        self.0.iter().position(|it| it.0 == path).map(|place| self.0.remove(place).1)
    }

    fn need(&mut self, path: &str, code: &'static str) -> Result<String, Reason> {
        let value = self.take(path).filter(|it| !it.is_empty());
        value.ok_or_else(|| Reason::new(code, format_args!("{path} is missing")))
    }

    fn identifier(&mut self, path: &str) -> Result<String, Reason> {
        let value = self.need(path, "REFE")?;
        if value.chars().count() > REFERENCE_CHARS_MAX || !value.chars().all(is_printable) {
            let rule = format_args!("at most {REFERENCE_CHARS_MAX} characters, and no control character");
            return Err(Reason::new("REFE", format_args!("{path} must have {rule}: {value}")));
        }
        Ok(value)
    }

    fn one_of(&mut self, path: &str, code: &'static str, values: &[&str]) -> Result<String, Reason> {
        match self.need(path, code)? {
            value if values.contains(&value.as_str()) => Ok(value),
            value => {
                Err(Reason::new(code, format_args!("{path} must be {}, not {value}", values.join(" or "))))
            }
        }
    }

    /// It is empty if the field is absent.
    fn optional(&mut self, path: &str, values: &[&str]) -> Result<String, Reason> {
        let is_given = self.0.iter().any(|it| it.0 == path);
        if is_given { self.one_of(path, "OTHR", values) } else { Ok(String::new()) }
    }

    fn allow(&mut self, path: &str, values: &[&str]) {
        self.0.retain(|it| it.0 != path || !values.contains(&it.1.as_str()));
    }

    fn skip(&mut self, parent: &str, paths: &str) {
        let is_within = |path: &str, outer: &str| {
            path.strip_prefix(outer).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
        };
        self.0.retain(|(path, _)| {
            !path.strip_prefix(parent).is_some_and(|path| paths.split(' ').any(|it| is_within(path, it)))
        });
    }

    fn finish(self) -> Result<(), Reason> {
        let Some((path, value)) = self.0.first() else { return Ok(()) };
        Err(Reason::new(
            "OTHR",
            format_args!("this field cannot be honoured, or is repeated: {path} = {value}"),
        ))
    }
}

fn is_zero(number: &str) -> bool {
    number.contains('0') && number.chars().all(|it| matches!(it, '0' | '.'))
}
