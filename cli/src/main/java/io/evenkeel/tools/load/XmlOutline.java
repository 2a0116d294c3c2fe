package io.evenkeel.tools.load;

import static javax.xml.stream.XMLStreamConstants.CDATA;
import static javax.xml.stream.XMLStreamConstants.CHARACTERS;
import static javax.xml.stream.XMLStreamConstants.END_ELEMENT;
import static javax.xml.stream.XMLStreamConstants.START_ELEMENT;

import io.evenkeel.runtime.CommandException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import javax.xml.XMLConstants;
import javax.xml.namespace.QName;
import javax.xml.stream.XMLStreamException;
import org.jsoup.parser.Tag;
import org.jspecify.annotations.Nullable;

/**
 * All the elements or attributes at one path of an XML file, and what lies under them. The whole
 * file is outlined before any listing is read, so that two readings are found before a write.
 */
final class XmlOutline {
  private static final int MAX_PATHS = 20_000;

  /** Those tags of HTML that no feed uses for a field. */
  private static final Set<String> HTML =
      NameWords.setOf("p br div ul ol li span b i u a strong em h1 h2 h3 h4 h5 h6 html font");

  // Databases export <table name="jobs"> and <column name="title">.
  private static final Set<String> COLUMNS = Set.of("field", "column");
  private static final Set<String> TABLES = Set.of("table", "table_data", "database");

  /** An element of a database's export is told from its namesakes by the table that it names. */
  private record Key(QName name, String table) {}

  private final Key key;
  private final XmlOutline document;
  private final String path;
  private final boolean onlyHtml;
  private final boolean maybeHtml;
  private final Map<Key, XmlOutline> elements = new LinkedHashMap<>();
  private final Map<Key, XmlOutline> attributes = new LinkedHashMap<>();
  private long count;
  private long lastParent;
  private int paths;
  private boolean repeats;
  private boolean hasText;
  private long firstText;
  private long firstObject;

  private XmlOutline(Key key, @Nullable XmlOutline parent) {
    this.key = key;
    document = parent == null ? this : parent.document;
    path =
        (parent == null || parent.path.isEmpty() ? "" : parent.path + ".")
            + (table().isEmpty() ? name() : name() + "[" + table() + "]");
    if (++document.paths > MAX_PATHS || path.length() > 1000) {
      throw new CommandException(
          "The file has too many different elements, or too long a name, such as %s."
              .formatted(Quote.of(path)));
    }
    String tag = name().toLowerCase(Locale.ROOT);
    onlyHtml = HTML.contains(tag);
    maybeHtml = onlyHtml || Tag.isKnownTag(tag);
  }

  /** Returns the document, whose one element is the root, unless several files were joined. */
  static XmlOutline of(Xml xml) throws XMLStreamException {
    var document = new XmlOutline(new Key(new QName(""), ""), null);
    while (xml.nextChild()) {
      if (xml.name().equalsIgnoreCase("html")) {
        throw new CommandException("The file is a web page, not a feed.");
      }
      document.element(xml).add(xml);
    }
    return document;
  }

  /** Reads one element, and returns whether it could be a part of a text in HTML. */
  private boolean add(Xml xml) throws XMLStreamException {
    count++;
    long line = firstText == 0 || firstObject == 0 ? xml.line() : 0;
    for (int i = 0; i < xml.at().getAttributeCount(); i++) {
      attribute(xml, i);
    }
    boolean text = false;
    boolean children = false;
    boolean someAreHtml = false;
    boolean allMayBeHtml = true;
    int leadOfHtml = 0;
    boolean allHoldHtml = true;
    for (int event = xml.next(); event != END_ELEMENT; event = xml.next()) {
      if (event == START_ELEMENT) {
        XmlOutline child = element(xml);
        child.repeats |= child.lastParent == count;
        child.lastParent = count;
        children = true;
        someAreHtml |= child.onlyHtml;
        allMayBeHtml &= child.maybeHtml;
        leadOfHtml += child.maybeHtml ? 1 : -1;
        allHoldHtml &= child.add(xml);
      } else if (event == CHARACTERS || event == CDATA) {
        text = text || !xml.at().isWhiteSpace();
      }
    }
    hasText |= text;
    if (children ? someAreHtml && allMayBeHtml : text) {
      firstText = firstText == 0 ? line : firstText;
    } else if (children && !text && !(someAreHtml && leadOfHtml > 0) && !allHoldHtml) {
      firstObject = firstObject == 0 ? line : firstObject;
    }
    boolean table = allMayBeHtml && name().equalsIgnoreCase("table");
    return onlyHtml || (maybeHtml && children && (someAreHtml || allHoldHtml || table));
  }

  /** The child at whose start the cursor is. */
  XmlOutline element(Xml xml) {
    QName name =
        isColumn(xml)
            ? new QName(xml.at().getNamespaceURI(), xml.attribute("name"))
            : xml.at().getName();
    var child = new Key(name, TABLES.contains(xml.name()) ? xml.attribute("name") : "");
    return elements.computeIfAbsent(child, _ -> new XmlOutline(child, this));
  }

  /** Returns null for an attribute that is about the XML, such as {@code xsi:nil}. */
  @Nullable XmlOutline attribute(Xml xml, int index) {
    QName name = xml.at().getAttributeName(index);
    boolean aboutXml =
        name.getNamespaceURI().equals(XMLConstants.W3C_XML_SCHEMA_INSTANCE_NS_URI)
            || (name.getLocalPart().equals("name") && isColumn(xml));
    return aboutXml
        ? null
        : attributes.computeIfAbsent(new Key(name, ""), own -> new XmlOutline(own, this));
  }

  private static boolean isColumn(Xml xml) {
    return COLUMNS.contains(xml.name()) && !xml.attribute("name").isBlank();
  }

  String name() {
    return key.name().getLocalPart();
  }

  String prefix() {
    return key.name().getPrefix();
  }

  String namespace() {
    return key.name().getNamespaceURI();
  }

  /** The table or database that it names, or nothing. */
  String table() {
    return key.table();
  }

  /** The names from the root on, with dots between them, as in {@code dump.table[jobs].row}. */
  String path() {
    return path;
  }

  long count() {
    return count;
  }

  /** Whether some one element has several of these. */
  boolean repeats() {
    return repeats;
  }

  /** Whether any has text of its own. */
  boolean hasText() {
    return hasText;
  }

  /** The line of the first that can only be text, with or without HTML's tags, or 0. */
  long firstText() {
    return firstText;
  }

  /** The line of the first that can only be an object, or 0. Text among tags could be either. */
  long firstObject() {
    return firstObject;
  }

  Collection<XmlOutline> elements() {
    return elements.values();
  }

  Collection<XmlOutline> attributes() {
    return attributes.values();
  }

  /** Its elements, and then its attributes. */
  Stream<XmlOutline> members() {
    return Stream.concat(elements().stream(), attributes().stream());
  }

  /** Itself and every element under it, outermost first. */
  Stream<XmlOutline> all() {
    return Stream.concat(Stream.of(this), elements().stream().flatMap(XmlOutline::all));
  }
}
