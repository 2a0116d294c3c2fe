package io.evenkeel.tools.load;

import static javax.xml.stream.XMLStreamConstants.CDATA;
import static javax.xml.stream.XMLStreamConstants.CHARACTERS;
import static javax.xml.stream.XMLStreamConstants.END_ELEMENT;
import static javax.xml.stream.XMLStreamConstants.START_ELEMENT;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.evenkeel.tools.client.ClientJson;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import javax.xml.stream.XMLStreamException;
import org.jsoup.parser.Tag;
import org.jspecify.annotations.Nullable;

/** Reads the listings of an XML file. As in a table, every value is text, and none is empty. */
final class XmlRows {
  /** What an element or attribute counts as, towards the size of a listing. */
  private static final int CHARS_PER_TAG = 8;

  /** Control characters that no text means. HTML reads them as the signs of windows-1252. */
  private static final Pattern CONTROLS =
      Pattern.compile("[\\x80\\x82-\\x8C\\x8E\\x91-\\x9C\\x9E\\x9F]");

  private static final Charset WINDOWS = Charset.forName("windows-1252");

  /** One element: its own value, and those of the attributes that stand beside it. */
  private record Value(@Nullable JsonNode own, ObjectNode beside) {}

  private final Xml xml;
  private final List<XmlOutline> listings;
  private final XmlFields names;
  private final Consumer<FileRow> sink;

  /** Of the listing so far. Once it is too large, the rest of it is passed over. */
  private long chars;

  /** Its values that release 0.3.0 read otherwise, with that reading. */
  private final IdentityHashMap<JsonNode, String> former = new IdentityHashMap<>();

  XmlRows(Xml xml, List<XmlOutline> listings, XmlFields names, Consumer<FileRow> sink) {
    this.xml = xml;
    this.listings = listings;
    this.names = names;
    this.sink = sink;
  }

  void read(XmlOutline document) throws XMLStreamException {
    String paths = Quote.all(listings.stream().map(XmlOutline::path).toList());
    sink.accept(new FileRow.Note("The listings are the elements " + paths + "."));
    List<String> leftOut = XmlListings.leftOut(document, listings);
    if (!leftOut.isEmpty()) {
      sink.accept(
          new FileRow.Note(
              "Note: what lies outside them is not loaded: " + Quote.all(leftOut) + "."));
    }
    sink.accept(new FileRow.Extensions(names.extensions()));
    readIn(document);
  }

  private void readIn(XmlOutline parent) throws XMLStreamException {
    while (xml.nextChild()) {
      XmlOutline element = parent.element(xml);
      if (listings.contains(element)) {
        sink.accept(listing(element));
      } else {
        readIn(element);
      }
    }
  }

  private FileRow listing(XmlOutline element) throws XMLStreamException {
    long line = xml.line();
    chars = 0;
    former.clear();
    ObjectNode fields = attributes(element);
    putText(fields, names.of(element).strayText(), readChildren(element, fields));
    if (!fits(0)) {
      return new FileRow.Unreadable(line, "it is larger than a listing may be");
    } else if (fields.isEmpty()) {
      return new FileRow.Unreadable(line, "it is empty");
    }
    JsonNode id = fields.remove(Ids.OWN);
    return former.isEmpty()
        ? new FileRow.Listing(line, fields, id)
        : new FileRow.Listing(
            line,
            fields,
            id == null ? null : asFormerly(id),
            null,
            null,
            "",
            (ObjectNode) asFormerly(fields));
  }

  private JsonNode asFormerly(JsonNode value) {
    if (value instanceof ObjectNode object) {
      ObjectNode copy = object.objectNode();
      object.forEachEntry((name, inner) -> copy.set(name, asFormerly(inner)));
      return copy;
    } else if (value instanceof ArrayNode array) {
      return array.arrayNode().addAll(array.valueStream().map(this::asFormerly).toList());
    }
    return former.containsKey(value) ? TextNode.valueOf(former.get(value)) : value;
  }

  private Value value(XmlOutline element) throws XMLStreamException {
    ObjectNode fields = attributes(element);
    XmlFields.Field field = names.of(element);
    if (field.kind() == XmlFields.Kind.TEXT) {
      return new Value(readText(), fields);
    }
    StringBuilder text = readChildren(element, fields);
    if (fields.isEmpty() && field.kind() == XmlFields.Kind.EITHER) {
      return new Value(text(text), fields);
    }
    putText(fields, field.strayText(), text);
    return new Value(fields.isEmpty() ? null : fields, ClientJson.object());
  }

  private ObjectNode attributes(XmlOutline element) {
    ObjectNode fields = ClientJson.object();
    for (int i = 0; i < xml.at().getAttributeCount(); i++) {
      XmlOutline attribute = element.attribute(xml, i);
      String value = xml.at().getAttributeValue(i);
      if (attribute != null && fits(CHARS_PER_TAG + value.length())) {
        putText(fields, names.of(attribute).name(), value);
      }
    }
    return fields;
  }

  /** Returns the text between them. */
  private StringBuilder readChildren(XmlOutline element, ObjectNode fields)
      throws XMLStreamException {
    var text = new StringBuilder();
    var children = new LinkedHashMap<XmlOutline, List<Value>>();
    for (int event = xml.next(); event != END_ELEMENT; event = xml.next()) {
      if (event == START_ELEMENT && !fits(CHARS_PER_TAG)) {
        xml.skip();
      } else if (event == START_ELEMENT) {
        XmlOutline child = element.element(xml);
        Value value = value(child);
        if (value.own() != null || !value.beside().isEmpty()) {
          children.computeIfAbsent(child, _ -> new ArrayList<>()).add(value);
        }
      } else if ((event == CHARACTERS || event == CDATA)
          && !(text.isEmpty() && xml.at().isWhiteSpace())) {
        append(text, xml.at().getText());
      }
    }
    children.forEach((child, values) -> put(fields, names.of(child).name(), values));
    return text;
  }

  /** Several make a list. So does each of their attributes, with a null where one lacks it. */
  private static void put(ObjectNode fields, String name, List<Value> values) {
    if (values.size() == 1) {
      JsonNode own = values.getFirst().own();
      if (own != null) {
        fields.set(name, own);
      }
      fields.setAll(values.getFirst().beside());
      return;
    }
    ArrayNode list = fields.putArray(name);
    var beside = new LinkedHashMap<String, ArrayNode>();
    for (Value value : values) {
      list.add(value.own() == null ? NullNode.instance : value.own());
      value
          .beside()
          .fieldNames()
          .forEachRemaining(key -> beside.putIfAbsent(key, fields.arrayNode()));
    }
    for (Map.Entry<String, ArrayNode> attribute : beside.entrySet()) {
      values.forEach(value -> attribute.getValue().add(value.beside().get(attribute.getKey())));
    }
    fields.setAll(beside);
  }

  /** Reads to the element's end. Text alone comes as it is. Among tags it is HTML, so escaped. */
  private @Nullable JsonNode readText() throws XMLStreamException {
    var plain = new StringBuilder();
    var sections = new BitSet();
    for (int event = xml.next(); event != END_ELEMENT; event = xml.next()) {
      if (event == START_ELEMENT) {
        var start = new StringBuilder();
        for (int i = 0; i < plain.length(); i++) {
          String one = plain.substring(i, i + 1);
          start.append(sections.get(i) ? one : escape(one));
        }
        var rest = new StringBuilder();
        readTag(rest);
        readHtml(rest);
        JsonNode html = text(start.append(rest));
        if (!sections.isEmpty()) {
          former.put(html, (escape(plain.toString()) + rest).strip());
        }
        return html;
      } else if (event == CHARACTERS || event == CDATA) {
        int start = plain.length();
        append(plain, xml.at().getText());
        sections.set(start, plain.length(), event == CDATA);
      }
    }
    return text(plain);
  }

  private void readHtml(StringBuilder markup) throws XMLStreamException {
    for (int event = xml.next(); event != END_ELEMENT; event = xml.next()) {
      if (event == START_ELEMENT) {
        readTag(markup);
      } else if (event == CHARACTERS || event == CDATA) {
        append(markup, event == CDATA ? xml.at().getText() : escape(xml.at().getText()));
      }
    }
  }

  private void readTag(StringBuilder content) throws XMLStreamException {
    String name = xml.name();
    append(content, "<" + name);
    for (int i = 0; i < xml.at().getAttributeCount(); i++) {
      String value = escape(xml.at().getAttributeValue(i)).replace("\"", "&quot;");
      append(content, " " + xml.at().getAttributeLocalName(i) + "=\"" + value + "\"");
    }
    append(content, ">");
    int start = content.length();
    readHtml(content);
    if (content.length() > start || !Tag.valueOf(name).isEmpty()) {
      append(content, "</" + name + ">");
    }
  }

  private static String escape(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;");
  }

  private void append(StringBuilder text, String more) {
    if (fits(more.length())) {
      text.append(more);
    }
  }

  private boolean fits(int more) {
    chars += more;
    return chars <= ListingFile.MAX_ROW_CHARS;
  }

  private void putText(ObjectNode fields, String name, CharSequence content) {
    JsonNode text = text(content);
    if (text != null) {
      fields.set(name, text);
    }
  }

  private @Nullable JsonNode text(CharSequence content) {
    String text = content.toString().strip();
    boolean hasControls = false;
    for (int i = 0; i < text.length(); i++) {
      char one = text.charAt(i);
      if (one >= 0x80) {
        hasControls |= one < 0xA0;
        xml.requireRightEncoding(text, i);
      }
    }
    if (!hasControls) {
      return text.isEmpty() ? null : TextNode.valueOf(text);
    }
    JsonNode signs =
        TextNode.valueOf(
            CONTROLS
                .matcher(text)
                .replaceAll(one -> new String(new byte[] {(byte) one.group().charAt(0)}, WINDOWS)));
    former.put(signs, text);
    return signs;
  }
}
