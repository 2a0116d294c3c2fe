package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.runtime.FieldNames;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The field that each element and attribute of a listing fills. Its name is the element's, with the
 * prefix of another namespace, and its shape is the one that the index has. A feed keeps the names
 * in its {@link FeedRecord}.
 */
final class XmlFields {
  enum Kind {
    /** With any tags in it as markup, and its attributes beside it. */
    TEXT,
    OBJECT,
    /** Text if the element has nothing else, and otherwise an object. */
    EITHER
  }

  /** {@code strayText} is the key for an object's own text. */
  record Field(String name, Kind kind, String strayText) {}

  /** The types that take an object as well as text. */
  private static final Set<String> EITHER =
      Set.of("geo_point", "completion", "flat_object", "rank_features", FieldSurvey.UNINDEXED);

  /** The elements that RSS and Atom define as empty, so no later file can give them text. */
  private static final Set<String> ALWAYS_EMPTY =
      Set.of(
          "{}enclosure",
          "{%s}link".formatted(XmlListings.ATOM),
          "{%s}category".formatted(XmlListings.ATOM));

  private final Map<XmlOutline, Field> fields = new HashMap<>();
  private final Map<String, JsonNode> mapped;
  private final Map<String, String> asked;
  private final boolean hasListings;
  private final Set<String> extensions = new HashSet<>();

  /**
   * Takes the index's fields, and those that options name.
   *
   * @param asked the type that the user gave each, or nothing
   */
  XmlFields(Map<String, JsonNode> mapped, Map<String, String> asked, boolean hasListings) {
    this.hasListings = hasListings;
    this.mapped = mapped;
    this.asked = asked;
  }

  void add(XmlOutline listing, FeedRecord record) {
    ObjectNode feed = record.section("xml_fields").withObjectProperty(listing.path());
    fields.put(listing, new Field("", Kind.OBJECT, new Members(listing, "", feed).nameAll()));
    listing
        .members()
        .filter(member -> isForeign(member, listing))
        .forEach(member -> extensions.add(of(member).name()));
  }

  Field of(XmlOutline member) {
    return Objects.requireNonNull(fields.get(member));
  }

  /** The listings' fields that come from another namespace. */
  Set<String> extensions() {
    return extensions;
  }

  private static boolean isForeign(XmlOutline member, XmlOutline parent) {
    return !member
        .namespace()
        .equals(parent.attributes().contains(member) ? "" : parent.namespace());
  }

  /** {@code wasText} is whether earlier loads put its attributes beside it. */
  private Kind kind(XmlOutline element, String path, boolean wasText) {
    boolean point =
        element
            .members()
            .map(XmlOutline::name)
            .collect(Collectors.toSet())
            .containsAll(Set.of("lat", "lon"));
    JsonNode mapping = mapped.get(path);
    String type = mapping == null ? asked.getOrDefault(path, "") : FieldPlan.typeOf(mapping);
    if (type.equals("object") || type.equals("nested")) {
      return Kind.OBJECT;
    } else if (EITHER.contains(type) || type.endsWith("_range")) {
      boolean onlyText = element.elements().isEmpty() && element.hasText() && !point;
      return onlyText && type.equals("geo_point") ? Kind.TEXT : Kind.EITHER;
    } else if (!type.isEmpty()) {
      return Kind.TEXT;
    } else if (element.firstObject() > 0 && (wasText || element.firstText() > 0)) {
      throw new CommandException(
          "%s is a plain value %s, and has fields on line %d; pass --type %s=object to keep such text in its field 'text', or --type %4$s=text to keep the tags."
              .formatted(
                  Quote.of(path),
                  wasText ? "in earlier loads" : "on line " + element.firstText(),
                  element.firstObject(),
                  path));
    }
    boolean neverText =
        point || ALWAYS_EMPTY.contains("{%s}%s".formatted(element.namespace(), element.name()));
    return element.firstObject() == 0 && (wasText || element.hasText() || !neverText)
        ? Kind.TEXT
        : Kind.OBJECT;
  }

  /** The fields of one object. No two get the same name. */
  private final class Members {
    private final XmlOutline parent;
    private final String above;
    private final ObjectNode feed;

    /** By element, the name that earlier loads gave it. */
    private final ObjectNode names;

    /** The fields that the index had before this feed filled them, so others may fill them too. */
    private final ObjectNode shared;

    private final Set<String> taken = new HashSet<>();
    private final Map<String, String> kept = new HashMap<>();

    Members(XmlOutline parent, String above, ObjectNode feed) {
      this.parent = parent;
      this.above = above;
      this.feed = feed;
      names = feed.withObjectProperty("names").withObjectProperty(above + "*");
      shared = feed.withObjectProperty("shared");
    }

    /** Returns the key for the parent's own text. */
    String nameAll() {
      List<XmlOutline> members =
          Stream.concat(
                  parent.elements().stream()
                      .sorted(Comparator.comparing(one -> isForeign(one, parent))),
                  parent.attributes().stream())
              .filter(one -> !isVacant(one))
              .toList();
      parent.elements().stream()
          .filter(this::isVacant)
          .forEach(one -> fields.put(one, new Field(prefixed(one), Kind.TEXT, "")));
      members.forEach(this::tellFromElement);
      for (XmlOutline member : members) {
        // An option may ask for a name that another feed at this path gave to something else.
        if (asked.containsKey(above + member.name())
            && prefixed(member).equals(member.name())
            && !isKnown(member.name() + "_element")
            && members.stream().filter(other -> other.name().equals(member.name())).count() == 1) {
          take(key(member), member.name());
        }
        keep(key(member));
        member.attributes().forEach(own -> keep(key(member) + key(own, "@")));
      }
      keep("#text");
      if (mapped.containsKey(above + "text_2")) { // Release 0.3.0 gave it to an element named text.
        take("#text", "text");
      }
      members.forEach(
          member -> name(key(member), member, kept.containsKey(key(member)) ? "" : wanted(member)));
      parent.elements().forEach(this::shape);
      return parent.hasText() ? take("#text", taken.contains("text") ? "own_text" : "text") : "";
    }

    /** An element with a prefix and no value in the file claims no name. */
    private boolean isVacant(XmlOutline member) {
      return !member.hasText()
          && member.members().findAny().isEmpty()
          && !prefixed(member).equals(member.name())
          && parent.elements().contains(member);
    }

    /**
     * An attribute, or an element with a prefix, may have filled the field of a plain element of
     * its name. If the index does not show which did, the user says.
     */
    private void tellFromElement(XmlOutline twin) {
      String name = twin.name();
      XmlOutline element =
          parent.elements().stream()
              .filter(one -> prefixed(one).equals(name))
              .findFirst()
              .orElse(twin);
      boolean hasPrefix = !prefixed(twin).equals(name);
      if (element == twin || !(hasPrefix || parent.attributes().contains(twin))) {
        return;
      }
      String other = hasPrefix ? prefixed(twin) : name + "_attribute";
      JsonNode ofElement = names.path(key(element));
      JsonNode ofTwin = names.path(key(twin));
      boolean settled =
          hasPrefix
              ? ofElement.isTextual() || ofTwin.isTextual()
              : isKnown(name + "_2")
                  || (ofElement.isTextual() && ofTwin.isTextual() && !ofElement.equals(ofTwin));
      if (isKnown(other)) {
        if (!hasPrefix) {
          take(key(twin), other);
        }
      } else if (isKnown(name + "_element")) {
        take(key(element), name + "_element");
      } else if (hasListings && mapped.containsKey(above + name) && !settled) {
        throw new CommandException(
            "The field %s may be the plain element's or its namesake's; name the one that is new, with --type %s_element=text or --type %s=text, or map that."
                .formatted(Quote.of(above + name), above + name, above + other));
      }
    }

    private void shape(XmlOutline element) {
      String name = of(element).name();
      String path = above + FieldNames.of(name);
      boolean wasText =
          element.attributes().stream().anyMatch(own -> names.has(key(element) + key(own, "@")));
      Kind kind = kind(element, path, wasText);
      if (kind == Kind.TEXT) {
        element
            .attributes()
            .forEach(own -> name(key(element) + key(own, "@"), own, name + "_" + own.name()));
      } else {
        fields.put(
            element, new Field(name, kind, new Members(element, path + ".", feed).nameAll()));
      }
    }

    /** An index or an option may have a name for it without the prefix, as release 0.3.0 gave. */
    private String wanted(XmlOutline member) {
      String bare = member.name();
      String prefixed = prefixed(member);
      if (isKnown(prefixed) || !isKnown(bare) || taken.contains(bare)) {
        return prefixed;
      }
      boolean hasOwner = names.valueStream().anyMatch(name -> name.asText().equals(bare));
      if (hasOwner && !shared.has(above + bare)) {
        return prefixed;
      }
      boolean hasRival =
          parent.elements().stream()
              .anyMatch(
                  other ->
                      other != member
                          && !isVacant(other)
                          && other.name().equals(bare)
                          && !isKnown(prefixed(other)));
      if (hasRival || (hasOwner && !asked.containsKey(above + bare))) {
        throw new CommandException(
            "%s may be the field %s, or another element may; map the one that is new by its prefix, or pass the like of --type %s=text for it%s."
                .formatted(
                    Quote.of(member.prefix() + ":" + bare),
                    Quote.of(above + bare),
                    above + prefixed,
                    hasRival ? "" : ", or else --type with the name and type of the old one"));
      }
      return bare;
    }

    private String prefixed(XmlOutline member) {
      boolean hasPrefix = isForeign(member, parent) && !member.prefix().isEmpty();
      return hasPrefix ? member.prefix() + "_" + member.name() : member.name();
    }

    private boolean isKnown(String name) {
      return mapped.containsKey(above + name) || asked.containsKey(above + name);
    }

    private void keep(String key) {
      if (names.has(key) && !kept.containsKey(key) && taken.add(names.get(key).asText())) {
        kept.put(key, names.get(key).asText());
      }
    }

    private void name(String key, XmlOutline member, String wanted) {
      fields.put(member, new Field(take(key, wanted), Kind.TEXT, ""));
    }

    private String take(String key, String wanted) {
      if (kept.containsKey(key)) {
        return kept.get(key);
      }
      String free = wanted;
      for (int copy = 2; !taken.add(free); copy++) {
        free = wanted + "_" + copy;
      }
      kept.put(key, free);
      if (names.putIfAbsent(key, names.textNode(free)) == null
          && mapped.containsKey(above + free)) {
        shared.put(above + free, true);
      }
      return free;
    }

    private String key(XmlOutline member) {
      return key(member, parent.attributes().contains(member) ? "@" : "");
    }

    /** A prefix may change from file to file, but its namespace does not. */
    private String key(XmlOutline member, String mark) {
      boolean own = member.namespace().equals(mark.isEmpty() ? parent.namespace() : "");
      return mark + (own ? "" : "{" + member.namespace() + "}") + member.name();
    }
  }
}
