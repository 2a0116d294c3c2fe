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
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import javax.xml.stream.XMLStreamException;
import org.jsoup.parser.Tag;
import org.jspecify.annotations.Nullable;

/** Reads the listings of an XML file. As in a table, every value is text, and none is empty. */
final class XmlRows {
  /** What an element or attribute counts as, towards the size of a listing. */
  private static final int CHARS_PER_TAG = 8;

  /** One element: its own value, and those of the attributes that stand beside it. */
  private record Value(@Nullable JsonNode own, ObjectNode beside) {}

  private final Xml xml;
  private final List<XmlOutline> listings;
  private final Consumer<FileRow> sink;

  /** Of the listing so far. Once it is too large, the rest of it is passed over. */
  private long chars;

  private XmlRows(Xml xml, List<XmlOutline> listings, Consumer<FileRow> sink) {
    this.xml = xml;
    this.listings = listings;
    this.sink = sink;
  }

  /** The outline is the whole file's, and {@code rows} is what the user said of the listings. */
  static void read(Xml xml, XmlOutline document, List<String> rows, Consumer<FileRow> sink)
      throws XMLStreamException {
    List<XmlOutline> listings = XmlListings.find(document, rows);
    if (listings.isEmpty()) {
      return;
    }
    String paths = Quote.all(listings.stream().map(XmlOutline::path).toList());
    sink.accept(new FileRow.Note("The listings are the elements " + paths + "."));
    List<String> leftOut = XmlListings.leftOut(document, listings);
    if (!leftOut.isEmpty()) {
      sink.accept(
          new FileRow.Note(
              "Note: what lies outside them is not loaded: " + Quote.all(leftOut) + "."));
    }
    sink.accept(
        new FileRow.Extensions(
            listings.stream().flatMap(XmlOutline::extensionFields).collect(Collectors.toSet())));
    new XmlRows(xml, listings, sink).readIn(document);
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
    ObjectNode fields = attributes(element, false);
    putText(fields, "text", readChildren(element, fields));
    if (!fits(0)) {
      return new FileRow.Unreadable(line, "it is larger than a listing may be");
    }
    return fields.isEmpty()
        ? new FileRow.Unreadable(line, "it is empty")
        : new FileRow.Listing(line, fields, fields.remove(Ids.OWN));
  }

  private Value value(XmlOutline element) throws XMLStreamException {
    ObjectNode fields = attributes(element, element.isText());
    if (element.isText()) {
      var content = new StringBuilder();
      readMarkup(content, false);
      return new Value(text(content), fields);
    }
    JsonNode text = text(readChildren(element, fields));
    if (text != null && !fields.isEmpty()) {
      fields.set("text", text);
    }
    return new Value(fields.isEmpty() ? text : fields, ClientJson.object());
  }

  private ObjectNode attributes(XmlOutline element, boolean beside) {
    ObjectNode fields = ClientJson.object();
    for (int i = 0; i < xml.at().getAttributeCount(); i++) {
      XmlOutline attribute = element.attribute(xml, i);
      String value = xml.at().getAttributeValue(i);
      if (attribute != null && fits(CHARS_PER_TAG + value.length())) {
        putText(fields, beside ? attribute.fieldBeside() : attribute.field(), value);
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
    children.forEach((child, values) -> put(fields, child.field(), values));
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
  private void readMarkup(StringBuilder content, boolean inTags) throws XMLStreamException {
    boolean tags = inTags;
    for (int event = xml.next(); event != END_ELEMENT; event = xml.next()) {
      if (event == START_ELEMENT) {
        if (!tags) {
          content.replace(0, content.length(), escape(content.toString()));
          tags = true;
        }
        readTag(content);
      } else if (event == CHARACTERS || event == CDATA) {
        String text = xml.at().getText();
        append(content, tags && event == CHARACTERS ? escape(text) : text);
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
    readMarkup(content, true);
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

  private static void putText(ObjectNode fields, String name, CharSequence content) {
    JsonNode text = text(content);
    if (text != null) {
      fields.set(name, text);
    }
  }

  private static @Nullable JsonNode text(CharSequence content) {
    String text = content.toString().strip();
    return text.isEmpty() ? null : TextNode.valueOf(text);
  }
}
