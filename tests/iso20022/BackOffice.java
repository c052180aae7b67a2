// A broker's back office, on Prowide's ISO 20022 library. It answers each line of JSON with one.
//
// {"write": "sese.023" or "sese.020", ...} gives a message's XML. {"read": XML} gives the fields that Prowide found in it.

import com.google.gson.Gson;
import com.google.gson.JsonObject;
import com.prowidesoftware.swift.model.mx.*;
import com.prowidesoftware.swift.model.mx.dic.*;
import jakarta.xml.bind.annotation.XmlElement;
import java.io.*;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.*;
import javax.xml.parsers.DocumentBuilderFactory;
import org.w3c.dom.Element;
import org.xml.sax.InputSource;

public class BackOffice {
  public static void main(String[] arguments) throws Exception {
    var in = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    var out = new PrintStream(System.out, true, StandardCharsets.UTF_8);
    var gson = new Gson();
    JaxbContextLoader.INSTANCE.setCacheImpl(new JaxbContextCacheImpl());
    for (String line; (line = in.readLine()) != null; ) {
      var order = gson.fromJson(line, JsonObject.class);
      out.println(gson.toJson(order.has("read") ? read(text(order, "read")) : write(order)));
    }
  }

  static String text(JsonObject order, String name) {
    return order.has(name) ? order.get(name).getAsString() : null;
  }

  static String write(JsonObject order) {
    AbstractMX message = text(order, "write").equals("sese.023") ? instruction(order) : cancellation(order);
    if (order.has("header")) {
      var header = new BusinessAppHdrV02();
      header.setBizMsgIdr(text(order, "header"));
      header.setMsgDefIdr(message.getMxId().id());
      message.setAppHdr(header);
    }
    return message.message();
  }

  static AbstractMX instruction(JsonObject order) {
    var side = ReceiveDelivery1Code.valueOf(text(order, "side"));
    var delivers = side == ReceiveDelivery1Code.DELI;
    var it = new SecuritiesSettlementTransactionInstructionV11().setTxId(text(order, "tx"));
    it.setSttlmTpAndAddtlParams(
        new SettlementTypeAndAdditionalParameters21()
            .setSctiesMvmntTp(side)
            .setPmt(order.has("amount") ? DeliveryReceiptType2Code.APMT : DeliveryReceiptType2Code.FREE)
            .setCmonId(text(order, "common")));
    var date = new DateAndDateTime2Choice().setDt(LocalDate.parse(text(order, "date")));
    it.setTradDtls(
        new SecuritiesTradeDetails119()
            .setTradDt(new TradeDate8Choice().setDt(date))
            .setSttlmDt(new SettlementDate17Choice().setDt(date)));
    it.setFinInstrmId(new SecurityIdentification19().setISIN(text(order, "isin")));
    var quantity = new FinancialInstrumentQuantity33Choice();
    if (order.has("units")) quantity.setUnit(new BigDecimal(text(order, "units")));
    else quantity.setFaceAmt(new BigDecimal(text(order, "face")));
    it.setQtyAndAcctDtls(
        new QuantityAndAccount95()
            .setSttlmQty(new Quantity51Choice().setQty(quantity))
            .setSfkpgAcct(new SecuritiesAccount19().setId(text(order, "account"))));
    var details = new SettlementDetails201();
    details.setSctiesTxTp(new SecuritiesTransactionType47Choice().setCd(SecuritiesTransactionType23Code.TRAD));
    if (order.has("partial")) details.setPrtlSttlmInd(SettlementTransactionCondition5Code.valueOf(text(order, "partial")));
    if (order.has("held")) details.setHldInd(new HoldIndicator6().setInd(true));
    it.setSttlmParams(details);
    var other =
        new SettlementParties100()
            .setPty1(
                new PartyIdentificationAndAccount196()
                    .setId(new PartyIdentification120Choice().setAnyBIC("BROKDEFFXXX"))
                    .setSfkpgAcct(new SecuritiesAccount19().setId(text(order, "other"))));
    if (delivers) it.setRcvgSttlmPties(other);
    else it.setDlvrgSttlmPties(other);
    if (order.has("amount")) {
      var amount = new ActiveCurrencyAndAmount().setCcy("EUR").setValue(new BigDecimal(text(order, "amount")));
      it.setSttlmAmt(
          new AmountAndDirection94().setAmt(amount).setCdtDbtInd(delivers ? CreditDebitCode.CRDT : CreditDebitCode.DBIT));
    }
    if (order.has("linked")) it.addLnkgs(new Linkages64().setRef(new References41Choice().setSctiesSttlmTxId(text(order, "linked"))));
    return new MxSese02300111().setSctiesSttlmTxInstr(it);
  }

  static AbstractMX cancellation(JsonObject order) {
    var id =
        new SettlementTypeAndIdentification18()
            .setTxId(text(order, "tx"))
            .setSctiesMvmntTp(ReceiveDelivery1Code.valueOf(text(order, "side")))
            .setPmt(order.has("amount") ? DeliveryReceiptType2Code.APMT : DeliveryReceiptType2Code.FREE);
    return new MxSese02000107()
        .setSctiesTxCxlReq(
            new SecuritiesTransactionCancellationRequestV07()
                .setAcctOwnrTxId(new References45Choice().setSctiesSttlmTxId(id))
                .setSfkpgAcct(new SecuritiesAccount19().setId(text(order, "account"))));
  }

  /** Prowide drops an element or a code that the schema lacks, and writes in the schema's order. So it must write the same. */
  static List<String> read(String xml) throws Exception {
    var id = MxParseUtils.identifyMessage(xml).orElseThrow();
    var message = AbstractMX.parse(xml, id);
    requireMandatory(message);
    List<String> found = fields(message.document()), written = fields(xml);
    if (!found.equals(written)) throw new AssertionError("Prowide read " + found + " from " + written);
    found.add(0, "kind=" + id.id());
    return found;
  }

  static void requireMandatory(Object value) throws Exception {
    if (value instanceof List<?> list) for (var item : list) requireMandatory(item);
    if (value == null || value instanceof Enum || !value.getClass().getName().contains("prowide")) return;
    for (var field : value.getClass().getDeclaredFields()) {
      var element = field.getAnnotation(XmlElement.class);
      if (element == null) continue;
      field.setAccessible(true);
      var inner = field.get(value);
      if (element.required() && inner == null) throw new AssertionError(element.name() + " is missing from " + value);
      requireMandatory(inner);
    }
  }

  static List<String> fields(String xml) throws Exception {
    var factory = DocumentBuilderFactory.newDefaultNSInstance();
    var root = factory.newDocumentBuilder().parse(new InputSource(new StringReader(xml))).getDocumentElement();
    var fields = new ArrayList<String>();
    for (var child : children(children(root).get(0))) collect(child, child.getLocalName(), fields);
    return fields;
  }

  static void collect(Element element, String path, List<String> fields) {
    var children = children(element);
    if (children.isEmpty()) fields.add((path + "=" + element.getTextContent().strip() + " " + element.getAttribute("Ccy")).strip());
    for (var child : children) collect(child, path + "/" + child.getLocalName(), fields);
  }

  static List<Element> children(Element parent) {
    var children = new ArrayList<Element>();
    for (var node = parent.getFirstChild(); node != null; node = node.getNextSibling())
      if (node instanceof Element element) children.add(element);
    return children;
  }
}
