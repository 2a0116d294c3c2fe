package io.evenkeel.tools.load;

import static javax.xml.stream.XMLStreamConstants.CDATA;
import static javax.xml.stream.XMLStreamConstants.CHARACTERS;
import static javax.xml.stream.XMLStreamConstants.END_ELEMENT;
import static javax.xml.stream.XMLStreamConstants.START_ELEMENT;

import io.evenkeel.runtime.CommandException;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import javax.xml.XMLConstants;
import javax.xml.namespace.QName;
import javax.xml.stream.XMLStreamException;
import org.jspecify.annotations.Nullable;

/**
 * All the elements or attributes at one path of an XML file, and what lies under them. The whole
 * file is outlined before any listing is read, so that a path becomes the same field in each.
 */
final class XmlOutline {
  private static final int MAX_PATHS = 20_000;

  /** Those tags of HTML that no feed uses for a field. */
  private static final Set<String> HTML =
      NameWords.setOf("p br div ul ol li span b i u a strong em h1 h2 h3 h4 h5 h6 html font");

  /** Elements such as {@code <field name="title">}, as MySQL's dumps and Solr have. */
  private static final Set<String> NAMED_BY_ATTRIBUTE = Set.of("field", "column");

  private final QName name;
  private final XmlOutline document;
  private final String path;
  private final Map<QName, XmlOutline> elements = new LinkedHashMap<>();
  private final Map<QName, XmlOutline> attributes = new LinkedHashMap<>();
  private long count;
  private long lastParent;
  private int paths;
  private boolean repeats;
  private boolean hasText;
  private boolean mixed;
  private String field = "";
  private String fieldBeside = "";

  private XmlOutline(QName name, @Nullable XmlOutline parent) {
    this.name = name;
    document = parent == null ? this : parent.document;
    path = (parent == null || parent.path.isEmpty() ? "" : parent.path + ".") + name.getLocalPart();
    if (++document.paths > MAX_PATHS || path.length() > 1000) {
      throw new CommandException(
          "The file has too many different elements, or too long a name, such as %s."
              .formatted(Quote.of(path)));
    }
  }

  /** Returns the document, whose one element is the root, unless several files were joined. */
  static XmlOutline of(Xml xml) throws XMLStreamException {
    var document = new XmlOutline(new QName(""), null);
    while (xml.nextChild()) {
      if (xml.name().equalsIgnoreCase("html")) {
        throw new CommandException("The file is a web page, not a feed.");
      }
      document.element(xml).add(xml);
    }
    document.nameFields();
    return document;
  }

  private void add(Xml xml) throws XMLStreamException {
    count++;
    for (int i = 0; i < xml.at().getAttributeCount(); i++) {
      attribute(xml, i);
    }
    boolean text = false;
    boolean children = false;
    for (int event = xml.next(); event != END_ELEMENT; event = xml.next()) {
      if (event == START_ELEMENT) {
        XmlOutline child = element(xml);
        child.repeats |= child.lastParent == count;
        child.lastParent = count;
        child.add(xml);
        children = true;
      } else if (event == CHARACTERS || event == CDATA) {
        text = text || !xml.at().isWhiteSpace();
      }
    }
    hasText |= text;
    mixed |= text && children;
  }

  /** The child at whose start the cursor is. */
  XmlOutline element(Xml xml) {
    QName child =
        isNamedByAttribute(xml)
            ? new QName(xml.at().getNamespaceURI(), xml.attribute("name"))
            : xml.at().getName();
    return elements.computeIfAbsent(child, _ -> new XmlOutline(child, this));
  }

  /** Returns null for an attribute that is about the XML, such as {@code xsi:nil}. */
  @Nullable XmlOutline attribute(Xml xml, int index) {
    QName key = xml.at().getAttributeName(index);
    boolean aboutXml =
        key.getNamespaceURI().equals(XMLConstants.W3C_XML_SCHEMA_INSTANCE_NS_URI)
            || (key.getLocalPart().equals("name") && isNamedByAttribute(xml));
    return aboutXml ? null : attributes.computeIfAbsent(key, _ -> new XmlOutline(key, this));
  }

  private static boolean isNamedByAttribute(Xml xml) {
    return NAMED_BY_ATTRIBUTE.contains(xml.name()) && !xml.attribute("name").isBlank();
  }

  /**
   * A name goes to the element in its parent's namespace, or else to the first that wants it. The
   * others take their prefix. The attributes of an element with text stand beside it.
   */
  private void nameFields() {
    var taken = new HashSet<String>();
    if (hasText) {
      taken.add("text");
    }
    Stream.of(
            elements().stream().filter(child -> child.namespace().equals(namespace())),
            elements().stream().filter(child -> !child.namespace().equals(namespace())))
        .flatMap(children -> children)
        .forEach(child -> child.field = child.take(child.name(), taken));
    attributes.values().forEach(own -> own.field = own.take(own.name(), taken));
    for (XmlOutline child : elements()) {
      child.nameFields();
      if (child.isText()) {
        for (XmlOutline own : child.attributes()) {
          own.fieldBeside = own.take(child.field + "_" + own.name(), taken);
        }
      }
    }
  }

  private String take(String wanted, Set<String> taken) {
    boolean prefixed = taken.contains(wanted) && !name.getPrefix().isEmpty();
    String base = prefixed ? name.getPrefix() + "_" + wanted : wanted;
    String free = base;
    for (int copy = 2; !taken.add(free); copy++) {
      free = base + "_" + copy;
    }
    return free;
  }

  String name() {
    return name.getLocalPart();
  }

  String namespace() {
    return name.getNamespaceURI();
  }

  /** The names from the root on, with dots between them. */
  String path() {
    return path;
  }

  /** Its key in a listing. */
  String field() {
    return field;
  }

  /** The key of an attribute that stands beside its element. */
  String fieldBeside() {
    return fieldBeside;
  }

  long count() {
    return count;
  }

  /** Whether some one element has several of these. */
  boolean repeats() {
    return repeats;
  }

  Collection<XmlOutline> elements() {
    return elements.values();
  }

  Collection<XmlOutline> attributes() {
    return attributes.values();
  }

  /** The fields that come from another namespace, such as {@code id} from {@code company:id}. */
  Stream<String> extensionFields() {
    return Stream.concat(
            elements().stream().filter(child -> !child.namespace().equals(namespace())),
            attributes().stream().filter(own -> !own.namespace().isEmpty()))
        .map(XmlOutline::field);
  }

  /** Itself and every element under it, outermost first. */
  Stream<XmlOutline> all() {
    return Stream.concat(Stream.of(this), elements().stream().flatMap(XmlOutline::all));
  }

  /** Whether its value is text, with any tags in it as markup, and not an object. */
  boolean isText() {
    if (elements.isEmpty()) {
      return hasText || attributes.isEmpty();
    }
    return mixed || elements().stream().anyMatch(child -> HTML.contains(child.name()));
  }
}
