//! The messages that go out: sese.024, sese.025, sese.027 and semt.002. Each field is written in its schema's order.

use std::fmt::Display;

use keelhaul_amounts::{Catalog, Measure};
use keelhaul_clearing::{AccountId, AssetId, Date};
use quick_xml::{
    Writer,
    events::{BytesDecl, BytesEnd, BytesStart, BytesText, Event},
};

use crate::{
    AccountNames,
    document::NAMESPACE,
    state::{Digest, Instruction, Stage, digest},
};

/// The length of `AddtlRsnInf`.
const REASON_CHARS_MAX: usize = 210;

pub fn is_printable(character: char) -> bool {
    !character.is_control() && !matches!(character, '\u{fffe}' | '\u{ffff}')
}

/// One of ISO's codes, and words for a person.
#[derive(Clone, Debug)]
pub struct Reason {
    pub code: &'static str,
    pub words: String,
}

impl Reason {
    pub fn new(code: &'static str, words: impl Display) -> Self {
        Self { code, words: printable(&words.to_string()).take(REASON_CHARS_MAX).collect() }
    }

    pub fn coded(self, code: &'static str) -> Self {
        Self { code, ..self }
    }
}

fn printable(text: &str) -> impl Iterator<Item = char> {
    text.chars().map(|it| if is_printable(it) { it } else { char::REPLACEMENT_CHARACTER })
}

/// A status's path, as in `PrcgSts/Rjctd`, and its reason.
pub struct Status(pub &'static str, pub Option<Reason>);

impl Status {
    pub fn because(path: &'static str, code: &'static str, words: impl Display) -> Self {
        Self(path, Some(Reason::new(code, words)))
    }
}

pub struct Answer {
    pub kind: &'static str,
    pub xml: Vec<u8>,
    /// What tells it from the other answers to one transaction. Its text cannot, as that has today's names and decimals.
    pub subject: Digest,
}

/// What one item of a `settle` moved, in smallest units.
#[derive(Default)]
pub struct Settlement {
    pub quantity: u64,
    pub cash: u64,
    /// The fees and charges that this side paid.
    pub fees: u64,
    /// The coupons that the seller passed on.
    pub claim: u64,
}

/// What assets and accounts are called.
#[derive(Clone, Copy)]
pub struct Names<'a> {
    pub assets: &'a Catalog,
    pub accounts: &'a dyn AccountNames,
}

impl Names<'_> {
    /// Of a sese.023 that is no instruction.
    pub fn rejection(self, tx_id: &str, reason: Reason) -> Answer {
        let mut xml = Xml::new("sese.024.001.12", "SctiesSttlmTxStsAdvc");
        xml.put("TxId/AcctOwnrTxId", tx_id);
        xml.status(&Status("PrcgSts/Rjctd", Some(reason)));
        xml.finish(digest(&("rejection", tx_id)))
    }

    pub fn advice(self, of: &Instruction, statuses: &[Status]) -> Answer {
        let mut xml = Xml::new("sese.024.001.12", "SctiesSttlmTxStsAdvc");
        xml.put("TxId/AcctOwnrTxId", &of.tx_id);
        xml.put("TxId/AcctSvcrTxId", of.seq);
        xml.put("TxId/CmonId", &of.common_id);
        statuses.iter().for_each(|status| xml.status(status));
        xml.put("TxDtls/SfkpgAcct/Id", self.accounts.name(of.account()));
        self.security(&mut xml, "TxDtls/FinInstrmId", of.deal.asset);
        self.quantity(&mut xml, "TxDtls/SttlmQty/Qty", of.deal.asset, of.deal.quantity.0);
        self.cash(&mut xml, "TxDtls/SttlmAmt", of.deal.asset, of.deal.cash_amount.0, of.side.cash_code());
        xml.put("TxDtls/SttlmDt/Dt/Dt", of.deal.settle_date);
        xml.movement("TxDtls", of);
        xml.put("TxDtls/SttlmParams/SctiesTxTp/Cd", &of.purpose);
        xml.finish(digest(&(&of.tx_id, statuses.first().map(|it| it.0))))
    }

    pub fn cancellation_advice(self, request: &str, of: Option<&Instruction>, status: &Status) -> Answer {
        let mut xml = Xml::new("sese.027.001.07", "SctiesTxCxlReqStsAdvc");
        xml.put("CxlReqRef", request);
        if let Some(of) = of {
            xml.put("TxId/AcctSvcrTxId", of.seq);
            xml.put("TxId/AcctOwnrTxId/SctiesSttlmTxId/TxId", &of.tx_id);
            xml.movement("TxId/AcctOwnrTxId/SctiesSttlmTxId", of);
        }
        xml.status(status);
        xml.finish(digest(&(request, status.0, of.map(|it| &it.tx_id))))
    }

    /// The instruction is as it stands afterwards.
    pub fn confirmation(self, of: &Instruction, moved: &Settlement, date: Date) -> Answer {
        let (asset, earlier) = (of.deal.asset, of.settled - moved.quantity);
        let is_partial = earlier > 0 || of.stage != Stage::Settled;
        let mut xml = Xml::new("sese.025.001.11", "SctiesSttlmTxConf");
        xml.put("TxIdDtls/AcctOwnrTxId", &of.tx_id);
        xml.put("TxIdDtls/AcctSvcrTxId", of.seq);
        xml.movement("TxIdDtls", of);
        xml.put("TxIdDtls/CmonId", &of.common_id);
        if is_partial {
            xml.put("AddtlParams/PrtlSttlm", if of.stage == Stage::Settled { "PARC" } else { "PAIN" });
        }
        xml.put("TradDtls/SttlmDt/Dt/Dt", of.deal.settle_date);
        xml.put("TradDtls/FctvSttlmDt/Dt/Dt", date);
        self.security(&mut xml, "FinInstrmId", asset);
        self.quantity(&mut xml, "QtyAndAcctDtls/SttldQty/Qty", asset, moved.quantity);
        if is_partial {
            self.quantity(&mut xml, "QtyAndAcctDtls/PrevslySttldQty", asset, earlier);
            self.quantity(&mut xml, "QtyAndAcctDtls/RmngToBeSttldQty", asset, of.left());
        }
        xml.put("QtyAndAcctDtls/SfkpgAcct/Id", self.accounts.name(of.account()));
        xml.put("SttlmParams/SctiesTxTp/Cd", &of.purpose);
        self.cash(&mut xml, "SttldAmt", asset, moved.cash, of.side.cash_code());
        self.cash(&mut xml, "OthrAmts/ChrgsFees", asset, moved.fees, "DBIT");
        self.cash(&mut xml, "OthrAmts/Othr", asset, moved.claim, of.side.pick("DBIT", "CRDT"));
        xml.finish(digest(&(&of.tx_id, of.settled)))
    }

    pub fn statement(self, account: AccountId, date: Date, holdings: &[(AssetId, u64)]) -> Answer {
        let mut xml = Xml::new("semt.002.001.11", "SctiesBalCtdyRpt");
        xml.put("Pgntn/PgNb", 1);
        xml.put("Pgntn/LastPgInd", true);
        xml.put("StmtGnlDtls/StmtId", format_args!("{date}-{account}"));
        xml.put("StmtGnlDtls/StmtDtTm/Dt", date);
        xml.put("StmtGnlDtls/Frqcy/Cd", "DAIL");
        xml.put("StmtGnlDtls/UpdTp/Cd", "COMP");
        xml.put("StmtGnlDtls/StmtBsis/Cd", "SETT");
        xml.put("StmtGnlDtls/ActvtyInd", !holdings.is_empty());
        xml.put("StmtGnlDtls/SubAcctInd", false);
        xml.put("SfkpgAcct/Id", self.accounts.name(account));
        for &(asset, amount) in holdings {
            self.security(&mut xml, "BalForAcct/FinInstrmId", asset);
            xml.put("BalForAcct/AggtBal/ShrtLngInd", "LONG");
            self.quantity(&mut xml, "BalForAcct/AggtBal/Qty/Qty/Qty", asset, amount);
            xml.close_to(0);
        }
        xml.finish(digest(&account))
    }

    fn security(self, xml: &mut Xml, path: &str, asset: AssetId) {
        let name = self.assets.name(asset);
        if is_isin(&name) {
            xml.put(&format!("{path}/ISIN"), name);
        } else {
            xml.put(&format!("{path}/OthrId/Id"), name);
            xml.put(&format!("{path}/OthrId/Tp/Prtry"), "SYMBOL");
        }
        if self.assets.unit(asset, Measure::Quantity).is_err() {
            xml.put(&format!("{path}/Desc"), "It has no decimals, so its quantity is in smallest units.");
        }
    }

    fn quantity(self, xml: &mut Xml, path: &str, asset: AssetId, amount: u64) {
        match self.assets.unit(asset, Measure::Quantity) {
            Ok(unit) => {
                xml.put(&format!("{path}/{}", self.quantity_form(asset)), shortest(unit.decimal(amount)))
            }
            Err(_) => xml.put(&format!("{path}/Unit"), amount),
        }
    }

    pub fn quantity_form(self, asset: AssetId) -> &'static str {
        if self.assets.terms(asset).is_some_and(|it| it.is_bond) { "FaceAmt" } else { "Unit" }
    }

    /// The currency of a security. An instruction is taken only if it has one.
    pub fn currency(self, security: AssetId) -> Option<String> {
        let name = self.assets.name(self.assets.terms(security)?.cash?);
        Some(name).filter(|it| it.len() == 3 && it.bytes().all(|it| it.is_ascii_uppercase()))
    }

    fn cash(self, xml: &mut Xml, path: &str, security: AssetId, amount: u64, direction: &str) {
        if let (1.., Some(currency), Ok(unit)) =
            (amount, self.currency(security), self.assets.unit(security, Measure::Cash))
        {
            xml.put_with(&format!("{path}/Amt"), Some(("Ccy", &currency)), unit.decimal(amount));
            xml.put(&format!("{path}/CdtDbtInd"), direction);
        }
    }
}

fn is_isin(symbol: &str) -> bool {
    matches!(symbol.as_bytes(), [b'A'..=b'Z', b'A'..=b'Z', middle @ .., b'0'..=b'9']
        if middle.len() == 9 && middle.iter().all(|it| it.is_ascii_uppercase() || it.is_ascii_digit()))
}

fn shortest(number: String) -> String {
    if number.contains('.') { number.trim_end_matches('0').trim_end_matches('.').to_owned() } else { number }
}

/// Writes fields by their paths. One shares as many of its parents as it can with the field before.
struct Xml {
    kind: &'static str,
    root: &'static str,
    writer: Writer<Vec<u8>>,
    open: Vec<String>,
}

impl Xml {
    fn new(version: &'static str, root: &'static str) -> Self {
        let (kind, writer) = (&version[.."sese.024".len()], Writer::new_with_indent(Vec::new(), b' ', 2));
        let (mut xml, namespace) =
            (Self { kind, root, writer, open: Vec::new() }, format!("{NAMESPACE}{version}"));
        xml.write(Event::Decl(BytesDecl::new("1.0", Some("UTF-8"), None)));
        xml.write(Event::Start(BytesStart::new("Document").with_attributes([("xmlns", namespace.as_str())])));
        xml.write(Event::Start(BytesStart::new(root)));
        xml
    }

    fn put(&mut self, path: &str, value: impl Display) {
        self.put_with(path, None, value);
    }

    fn put_with(&mut self, path: &str, attribute: Option<(&str, &str)>, value: impl Display) {
        let names = Vec::from_iter(path.split('/'));
        let (leaf, parents) = names.split_last().expect("a split has a part");
        let shared = self.open.iter().zip(parents).take_while(|(open, parent)| open == *parent).count();
        self.close_to(shared);
        for &name in &parents[shared..] {
            self.write(Event::Start(BytesStart::new(name)));
            self.open.push(name.to_owned());
        }
        self.write(Event::Start(BytesStart::new(*leaf).with_attributes(attribute)));
        self.write(Event::Text(BytesText::new(&String::from_iter(printable(&value.to_string())))));
        self.write(Event::End(BytesEnd::new(*leaf)));
    }

    fn status(&mut self, Status(path, reason): &Status) {
        match reason {
            Some(Reason { code, words }) => {
                self.put(&format!("{path}/Rsn/Cd/Cd"), code);
                self.put(&format!("{path}/Rsn/AddtlRsnInf"), words);
            }
            // These two have no codes.
            None if path.ends_with("/Mtchd") || path.ends_with("/CxlReqd") => self.put(path, ""),
            None => self.put(&format!("{path}/NoSpcfdRsn"), "NORE"),
        }
    }

    fn movement(&mut self, parent: &str, of: &Instruction) {
        self.put(&format!("{parent}/SctiesMvmntTp"), of.side.code());
        self.put(&format!("{parent}/Pmt"), if of.deal.cash_amount.0 > 0 { "APMT" } else { "FREE" });
    }

    fn close_to(&mut self, depth: usize) {
        for name in self.open.split_off(depth).into_iter().rev() {
            self.write(Event::End(BytesEnd::new(name)));
        }
    }

    fn write(&mut self, event: Event) {
        self.writer.write_event(event).expect("memory takes any write");
    }

    fn finish(mut self, subject: Digest) -> Answer {
        self.close_to(0);
        self.write(Event::End(BytesEnd::new(self.root)));
        self.write(Event::End(BytesEnd::new("Document")));
        self.writer.get_mut().push(b'\n');
        Answer { kind: self.kind, xml: self.writer.into_inner(), subject }
    }
}
