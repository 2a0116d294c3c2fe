package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.CommandException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the elements of an XML file that are its listings, and asks if there are two readings. */
final class XmlListings {
  static final String ATOM = "http://www.w3.org/2005/Atom";
  private static final Set<String> JOB_WORDS =
      NameWords.setOf("job vacancy posting listing position opening offer ad advert requisition");
  private static final Set<String> ROW_WORDS = NameWords.setOf("item entry record row doc");

  private XmlListings() {}

  /**
   * The elements that the user named, or else those of earlier loads, or else the only likely ones.
   *
   * @param given the ends of paths, such as {@code job} or {@code source.job}
   */
  static List<XmlOutline> find(XmlOutline document, List<String> given, FeedRecord record) {
    // By path, the listings that its elements were chosen with, or nothing if they are none.
    ObjectNode known = record.section("xml_rows");
    List<XmlOutline> rivals = document.elements().stream().flatMap(XmlListings::rivals).toList();
    List<XmlOutline> found =
        given.isEmpty()
            ? unasked(document, rivals, known)
            : given.stream().flatMap(path -> named(document, path).stream()).distinct().toList();
    String choice = String.join(" ", found.stream().map(XmlOutline::path).sorted().toList());
    document
        .all()
        .filter(
            one ->
                known.has(one.path())
                    ? !given.isEmpty()
                    : found.contains(one) || rivals.contains(one))
        .toList()
        .forEach(one -> known.put(one.path(), found.contains(one) ? choice : ""));
    return found;
  }

  private static List<XmlOutline> unasked(
      XmlOutline document, List<XmlOutline> rivals, ObjectNode known) {
    List<XmlOutline> earlier =
        outermost(document, one -> !known.path(one.path()).asText().isEmpty());
    List<XmlOutline> fresh =
        rivals.stream()
            .filter(one -> !known.has(one.path()))
            .filter(
                one -> earlier.isEmpty() || earlier.stream().anyMatch(old -> competes(one, old)))
            .toList();
    if (fresh.isEmpty()
        && earlier.stream().map(one -> known.get(one.path())).distinct().count() == 1) {
      return earlier;
    }
    if (earlier.size() > 1) {
      throw ask(Stream.concat(earlier.stream(), fresh.stream()).toList());
    } else if (rivals.isEmpty()) {
      throw new CommandException(
          "The file has no listings, since no element repeats or is named like one; if it has one, name its element with --rows.");
    }
    XmlOutline only = rivals.getFirst();
    String root = only.path().split("\\.", -1)[0] + ".";
    boolean lacksItsRows = known.propertyStream().anyMatch(old -> old.getKey().startsWith(root));
    boolean hasOtherTables =
        document
                .all()
                .filter(one -> one.name().startsWith("table"))
                .map(XmlOutline::table)
                .filter(name -> !name.isEmpty())
                .distinct()
                .count()
            > 1;
    if (rivals.size() > 1
        || !earlier.isEmpty()
        || fresh.isEmpty()
        || hasOtherTables
        || !(isJob(only) || (!lacksItsRows && isPlainlyRows(only, document)))) {
      throw ask(Stream.concat(earlier.stream(), rivals.stream()).distinct().toList());
    }
    return rivals;
  }

  private static boolean competes(XmlOutline one, XmlOutline listing) {
    return one.all().anyMatch(listing::equals)
        ? isLikely(one) || !isJob(listing)
        : areNested(one, listing) || isJob(one) || areAlike(one, listing);
  }

  /** One element may be an error's reply, and what repeats may be a part of the only listing. */
  private static boolean isPlainlyRows(XmlOutline element, XmlOutline document) {
    return (isRow(element) || element.repeats())
        && document
            .all()
            .filter(above -> above.all().skip(1).anyMatch(element::equals))
            .noneMatch(above -> mayBePart(element, above));
  }

  /** A feed's root has a few fields of its own, but seldom an id. */
  private static boolean mayBePart(XmlOutline element, XmlOutline above) {
    List<String> own =
        above
            .members()
            .filter(one -> one.elements().isEmpty() && !one.equals(element))
            .map(XmlOutline::name)
            .toList();
    boolean hasId = own.size() > 1 && own.stream().anyMatch(Ids::isUsualName);
    boolean likeAListing = hasId || (own.size() > 2 && above.path().contains("."));
    return (likeAListing && !isRow(element))
        || (!hasTitle(element) && width(above) > width(element) + 1);
  }

  /** The paths that hold something, and lie neither in a listing nor above one. */
  static List<String> leftOut(XmlOutline parent, List<XmlOutline> listings) {
    var paths = new ArrayList<String>();
    for (XmlOutline child : parent.elements()) {
      if (child.all().noneMatch(listings::contains)) {
        paths.add(child.path());
      } else if (!listings.contains(child)) {
        if (child.repeats()) {
          child.attributes().forEach(attribute -> paths.add(attribute.path()));
        }
        paths.addAll(leftOut(child, listings));
      }
    }
    return paths;
  }

  /** A table goes by its element's name, its own, or both. */
  private static List<XmlOutline> named(XmlOutline document, String given) {
    String end = "." + given.replace('/', '.').replaceAll("^\\.+|[^.:]*:", "");
    List<XmlOutline> found =
        end.equals(".")
            ? List.copyOf(document.elements())
            : outermost(
                document,
                one ->
                    !(one.name().equals("database") && !one.table().isEmpty())
                        && Stream.of("$0", "$1", "$2")
                            .map(part -> "." + one.path().replaceAll("(\\w+)\\[([^]]*)]", part))
                            .anyMatch(path -> path.endsWith(end)));
    found =
        found.stream()
            .filter(one -> one.table().isEmpty() || !one.hasText())
            .map(XmlListings::rowsOfTable)
            .toList();
    if (found.isEmpty()) {
      List<String> records =
          document.all().skip(1).filter(XmlListings::hasFields).map(XmlOutline::path).toList();
      throw new CommandException(
          "--rows names %s, but the file's elements with fields are: %s."
              .formatted(Quote.of(given), Quote.all(records)));
    } else if (found.stream().filter(one -> one.path().contains("[")).count() > 1) {
      throw ask(found);
    }
    return found;
  }

  private static XmlOutline rowsOfTable(XmlOutline element) {
    return element.name().equals("table_data")
        ? element.elements().stream().findFirst().orElse(element)
        : element;
  }

  private static List<XmlOutline> outermost(XmlOutline parent, Predicate<XmlOutline> test) {
    return parent.elements().stream()
        .flatMap(child -> test.test(child) ? Stream.of(child) : outermost(child, test).stream())
        .toList();
  }

  /** The elements that could be the listings. Beside jobs, only likely or alike ones count. */
  private static Stream<XmlOutline> rivals(XmlOutline root) {
    if (root.name().equals("Workbook")) {
      throw new CommandException(
          "The file is a workbook in Excel 2003's XML; save it as .xlsx or CSV.");
    }
    List<XmlOutline> standard = outermost(root, XmlListings::isOfStandard);
    if (!standard.isEmpty()) {
      return standard.stream();
    }
    List<XmlOutline> all = candidates(root).toList();
    if (root.name().equals("rss") || root.name().equals("RDF") || root.namespace().equals(ATOM)) {
      return all.stream().filter(XmlListings::isJob);
    }
    List<XmlOutline> likely = all.stream().filter(XmlListings::isLikely).toList();
    return all.stream()
        .filter(
            one ->
                likely.isEmpty()
                    || (!one.elements().isEmpty() && likely.stream().noneMatch(XmlListings::isJob))
                    || likely.stream()
                        .anyMatch(other -> areNested(one, other) || areAlike(one, other)));
  }

  private static boolean isOfStandard(XmlOutline element) {
    return element.path().matches("rss\\.(channel\\.)?item|RDF\\.(channel\\.)?item")
        || (element.path().equals("feed.entry") && element.namespace().equals(ATOM));
  }

  /** The element, or those in it, or both if it could be either a listing or a group of them. */
  private static Stream<XmlOutline> candidates(XmlOutline element) {
    if (!hasFields(element)) {
      return Stream.empty();
    }
    List<XmlOutline> inner = element.elements().stream().flatMap(XmlListings::candidates).toList();
    List<XmlOutline> held = inner.stream().filter(one -> mayGroup(element, one)).toList();
    boolean wraps =
        !element.repeats()
            && (!isLikely(element) || held.stream().anyMatch(one -> onlyWraps(element, one)));
    return wraps ? inner.stream() : Stream.concat(Stream.of(element), held.stream());
  }

  /** A feed has a title too, and as in {@code <jobListing><job>} may be named like its listings. */
  private static boolean onlyWraps(XmlOutline outer, XmlOutline inner) {
    if (isJob(outer)) {
      return !hasTitle(outer) && isTitledJob(inner);
    } else if (isRow(outer)) {
      return isJob(inner) || (!hasTitle(outer) && isLikely(inner) && width(inner) > width(outer));
    }
    return isJob(inner) || (hasTitle(inner) && (inner.repeats() || isRow(inner)));
  }

  /** Whether the inner elements could be the listings, which the outer ones only group. */
  private static boolean mayGroup(XmlOutline outer, XmlOutline inner) {
    boolean wider = width(inner) > width(outer);
    if (isTitledJob(outer)) {
      return inner.repeats() && wider && (hasTitle(inner) || isJob(inner));
    } else if (inner.repeats()) {
      boolean hasId = width(inner) > 2 && fields(inner).anyMatch(Ids::isUsualName);
      boolean outerLooksRight = isJob(outer) || (isRow(outer) && hasTitle(outer));
      return isJob(inner)
          || (hasTitle(inner) && (wider || !outerLooksRight))
          || (!isJob(outer) && (wider || hasId || (isNamed(inner) && !isNamed(outer))));
    }
    return isJob(outer)
        ? isTitledJob(inner) && (outer.repeats() ? width(outer) : outer.elements().size()) == 1
        : isTitledJob(inner)
            || (wider && isLikely(inner))
            || (isNamed(inner) && !isNamed(outer) && (hasTitle(inner) || !outer.repeats()));
  }

  private static boolean hasFields(XmlOutline element) {
    return !element.elements().isEmpty() || (!element.hasText() && !element.attributes().isEmpty());
  }

  private static boolean isLikely(XmlOutline element) {
    return isNamed(element) || hasTitle(element);
  }

  private static boolean isTitledJob(XmlOutline element) {
    return isJob(element) && hasTitle(element);
  }

  /** Whether the file itself says that it is a listing, and not just a row. */
  static boolean isJob(XmlOutline element) {
    return JOB_WORDS.contains(NameWords.last(element.name())) || isOfStandard(element);
  }

  private static boolean isNamed(XmlOutline element) {
    return isJob(element) || isRow(element);
  }

  private static boolean isRow(XmlOutline element) {
    return ROW_WORDS.contains(NameWords.last(element.name()))
        || (element.name().equals("table") && !element.table().isEmpty());
  }

  private static boolean hasTitle(XmlOutline element) {
    return fields(element).anyMatch(Envelope::isTitle);
  }

  private static boolean areNested(XmlOutline one, XmlOutline other) {
    return one.all().anyMatch(other::equals) || other.all().anyMatch(one::equals);
  }

  /** Whether one has mostly the other's fields. */
  private static boolean areAlike(XmlOutline one, XmlOutline other) {
    Set<String> theirs = fields(other).collect(Collectors.toSet());
    return 2 * fields(one).filter(theirs::contains).count() > width(one);
  }

  private static int width(XmlOutline element) {
    return element.elements().size() + element.attributes().size();
  }

  private static Stream<String> fields(XmlOutline element) {
    return element.members().map(XmlOutline::name);
  }

  private static CommandException ask(List<XmlOutline> candidates) {
    return new CommandException(
        "The listings could be %s; name their element or table with --rows, once for each kind."
            .formatted(
                candidates.stream()
                    .limit(10)
                    .map(one -> "the %,d of %s".formatted(one.count(), Quote.of(one.path())))
                    .collect(
                        Collectors.joining(
                            " or ",
                            "",
                            candidates.size() > 1
                                ? ""
                                : ", or the file may have none or others"))));
  }
}
