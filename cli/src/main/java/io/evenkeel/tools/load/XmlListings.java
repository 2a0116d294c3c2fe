package io.evenkeel.tools.load;

import io.evenkeel.runtime.CommandException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the elements of an XML file that are its listings, and asks if there are two readings. */
final class XmlListings {
  private static final String ATOM = "http://www.w3.org/2005/Atom";
  private static final Set<String> JOB_WORDS =
      NameWords.setOf("job vacancy posting listing position opening offer ad advert requisition");
  private static final Set<String> ROW_WORDS = NameWords.setOf("item entry record row doc");

  private XmlListings() {}

  /**
   * The elements that the user named, or else the only likely ones.
   *
   * @param given the ends of paths, such as {@code job} or {@code source.job}
   */
  static List<XmlOutline> find(XmlOutline document, List<String> given) {
    if (!given.isEmpty()) {
      return given.stream().flatMap(path -> named(document, path).stream()).distinct().toList();
    }
    var found = new ArrayList<XmlOutline>();
    for (XmlOutline root : document.elements()) {
      found.addAll(
          switch (root.name()) {
            case "rss", "RDF" -> outermost(root, "item").toList();
            case "Workbook" ->
                throw new CommandException(
                    "The file is a workbook in Excel 2003's XML; save it as .xlsx or CSV.");
            default ->
                root.name().equals("feed") && root.namespace().equals(ATOM)
                    ? outermost(root, "entry").toList()
                    : List.of(only(root));
          });
    }
    if (found.size() > 1) {
      throw ask(found);
    }
    return found;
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

  private static List<XmlOutline> named(XmlOutline document, String given) {
    String path = given.replace('/', '.').replaceAll("^\\.+|[^.:]*:", "");
    List<XmlOutline> found =
        path.isEmpty() ? List.copyOf(document.elements()) : outermost(document, path).toList();
    if (found.isEmpty()) {
      List<String> records =
          document.all().skip(1).filter(XmlListings::hasFields).map(XmlOutline::path).toList();
      throw new CommandException(
          "--rows names %s, but the file's elements with fields are: %s."
              .formatted(Quote.of(given), Quote.all(records)));
    }
    return found;
  }

  private static Stream<XmlOutline> outermost(XmlOutline element, String pathEnd) {
    return ("." + element.path()).endsWith("." + pathEnd)
        ? Stream.of(element)
        : element.elements().stream().flatMap(child -> outermost(child, pathEnd));
  }

  private static XmlOutline only(XmlOutline root) {
    List<XmlOutline> candidates = candidates(root);
    List<XmlOutline> likely = candidates.stream().filter(XmlListings::isLikely).toList();
    List<XmlOutline> rivals =
        candidates.stream()
            .filter(
                one ->
                    likely.isEmpty()
                        || likely.stream().anyMatch(other -> one == other || areAlike(one, other)))
            .toList();
    if (rivals.isEmpty()) {
      throw new CommandException(
          "The file has no listings, since no element repeats or is named like one; if it has one, name its element with --rows.");
    }
    XmlOutline first = rivals.getFirst();
    // What repeats may be a mere part of the file's one listing, such as its places.
    boolean mayBePart =
        likely.isEmpty()
            && root.all()
                .anyMatch(
                    above ->
                        first.path().startsWith(above.path() + ".")
                            && fields(above).count() > fields(first).count() + 1);
    if (rivals.size() > 1 || mayBePart) {
      throw ask(rivals);
    }
    return first;
  }

  /** The element, or those in it, or both if it could be either a listing or a group of them. */
  private static List<XmlOutline> candidates(XmlOutline element) {
    if (!hasFields(element)) {
      return List.of();
    }
    List<XmlOutline> inner =
        element.elements().stream().flatMap(child -> candidates(child).stream()).toList();
    List<XmlOutline> lists = inner.stream().filter(one -> one.repeats() && isLikely(one)).toList();
    if (element.repeats()) {
      if (!isLikely(element)) {
        return with(
            element,
            inner.stream().filter(one -> lists.contains(one) || isTitledJob(one)).toList());
      }
      boolean holdsJobs = lists.stream().anyMatch(list -> isNamed(list, JOB_WORDS));
      return holdsJobs && !isTitledJob(element) ? with(element, lists) : List.of(element);
    }
    // As in <jobListing><job>, a wrapper may be named like what it holds.
    boolean wraps =
        !hasTitle(element)
            && (element.elements().size() == 1 ? inner : lists)
                .stream().anyMatch(XmlListings::isTitledJob);
    if (wraps) {
      return inner;
    }
    if (isNamed(element, JOB_WORDS)) {
      return with(
          element,
          lists.stream().filter(list -> hasTitle(list) || isNamed(list, JOB_WORDS)).toList());
    }
    if (isNamed(element) && lists.isEmpty()) {
      return List.of(element);
    }
    // A feed has a title too.
    boolean holdsListings = !lists.isEmpty() || inner.stream().anyMatch(XmlListings::isNamed);
    return hasTitle(element) && !holdsListings ? with(element, inner) : inner;
  }

  private static List<XmlOutline> with(XmlOutline element, List<XmlOutline> others) {
    return Stream.concat(Stream.of(element), others.stream()).toList();
  }

  private static boolean hasFields(XmlOutline element) {
    return !element.elements().isEmpty() || !element.isText();
  }

  private static boolean isLikely(XmlOutline element) {
    return isNamed(element) || hasTitle(element);
  }

  private static boolean isTitledJob(XmlOutline element) {
    return isNamed(element, JOB_WORDS) && hasTitle(element);
  }

  private static boolean isNamed(XmlOutline element) {
    return isNamed(element, JOB_WORDS) || isNamed(element, ROW_WORDS);
  }

  private static boolean isNamed(XmlOutline element, Set<String> words) {
    return words.contains(NameWords.last(element.name()));
  }

  private static boolean hasTitle(XmlOutline element) {
    return fields(element).anyMatch(Envelope::isTitle);
  }

  /** Whether one lies in the other, or has mostly the other's fields. */
  private static boolean areAlike(XmlOutline one, XmlOutline other) {
    Set<String> theirs = fields(other).collect(Collectors.toSet());
    return one.all().anyMatch(other::equals)
        || other.all().anyMatch(one::equals)
        || 2 * fields(one).filter(theirs::contains).count() > fields(one).count();
  }

  private static Stream<String> fields(XmlOutline element) {
    return Stream.concat(element.elements().stream(), element.attributes().stream())
        .map(XmlOutline::name);
  }

  private static CommandException ask(List<XmlOutline> candidates) {
    return new CommandException(
        "The listings could be %s; name their element with --rows, once for each kind."
            .formatted(
                candidates.stream()
                    .limit(10)
                    .map(one -> "the %,d of %s".formatted(one.count(), Quote.of(one.path())))
                    .collect(
                        Collectors.joining(
                            " or ", "", candidates.size() > 1 ? "" : " or what holds them"))));
  }
}
