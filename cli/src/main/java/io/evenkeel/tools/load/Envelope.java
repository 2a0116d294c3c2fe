package io.evenkeel.tools.load;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.evenkeel.runtime.CommandException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells whether a JSON file's objects are listings, or wrap them as an API's reply does: {@code
 * {"total": 3, "jobs": [...]}}. The first object with a list, an id or a title decides, but until
 * one has a title and no list like listings, a later one can put that in question: the first may be
 * an error or a short page.
 */
final class Envelope {
  /** The value of {@code --rows} for objects that are the listings themselves. */
  static final String NONE = ".";

  private static final Set<String> LIST_NAMES =
      NameWords.setOf(
          "jobs listings postings vacancies positions offers results items data hits records rows"
              + " docs documents entries features value content");
  private static final Set<String> PAGING_WORDS =
      NameWords.setOf(
          "total count page pages paging pagination next prev previous offset limit cursor more"
              + " meta metadata links status success ok errors took timed shards scroll schema"
              + " version type crs context");
  private static final int BOTH_SIGNS = 2;
  private static final int PREAMBLE_CHARS = 4096;

  /**
   * An array of objects, by its path and the length of its text.
   *
   * @param titled whether its first object has a title
   * @param inner the lists in the first of its objects that may be a group of listings
   */
  private record Candidate(List<String> path, long chars, boolean titled, List<String> inner) {
    String dotted() {
      return String.join(".", path);
    }

    boolean namedLikeList() {
      return isNamedLikeList(path.getLast());
    }
  }

  private final JsonParser parser;
  private final List<Candidate> candidates = new ArrayList<>();
  private final List<String> names = new ArrayList<>();

  /** The paths of the inner objects that have a title. */
  private final Set<List<String>> withTitles = new HashSet<>();

  /**
   * The most text in an array of arrays, or in an object whose members are all collections or
   * include objects that start with the same key.
   */
  private long tableChars;

  /** The most text in an object of which several such members have titles. */
  private long keyedChars;

  /** Whether the object has an id or a title of its own, as a listing does. */
  private boolean identified;

  private boolean titled;
  private long chars;

  private Envelope(JsonParser parser) {
    this.parser = parser;
  }

  static boolean isTitle(String key) {
    return NameWords.last(key).endsWith("title");
  }

  static boolean isNamedLikeList(String path) {
    return LIST_NAMES.contains(NameWords.last(path));
  }

  /** The keys of a file's first object, by which the pages of one feed are known. */
  static String outerKeys(String start) throws IOException {
    var keys = new TreeSet<String>();
    try (JsonParser parser = JsonRows.EXACT.createParser(start)) {
      while (parser.nextToken() == JsonToken.START_ARRAY) {
        // Pages may be in an array.
      }
      while (parser.nextToken() == JsonToken.FIELD_NAME) {
        keys.add(parser.currentName());
        parser.nextToken();
        parser.skipChildren();
      }
    } catch (JacksonException cutOrBroken) {
      // The reader of rows says what is wrong.
    }
    return String.join("\n", keys);
  }

  /** Whether the text has each key of a value of {@code --rows}. */
  static boolean names(String start, String rows) {
    return Stream.of(rows.split("[.*]", -1))
        .allMatch(key -> key.isEmpty() || start.contains('"' + key + '"'));
  }

  /**
   * Returns the dotted path of the listings in each object, or {@link #NONE}. If the file could be
   * read either way, it throws.
   *
   * @param start the whole file, or more of it than any listing could take
   */
  static String find(String start, boolean whole) throws IOException {
    try (JsonParser parser = JsonRows.EXACT.createParser(start)) {
      var envelope = new Envelope(parser);
      boolean alone;
      try {
        boolean inArray = parser.nextToken() == JsonToken.START_ARRAY;
        while (parser.hasToken(JsonToken.START_ARRAY) || parser.hasToken(JsonToken.END_ARRAY)) {
          parser.nextToken();
        }
        if (!parser.hasToken(JsonToken.START_OBJECT)) {
          return NONE;
        }
        envelope.readObject(List.of());
        alone = !inArray && start.substring((int) envelope.offset()).isBlank();
        // A run of replies may start with an error.
        while (envelope.candidates.isEmpty()
            && !envelope.identified
            && envelope.keyedChars == 0
            && !envelope.isFromCluster()
            && envelope.offset() < PREAMBLE_CHARS
            && parser.nextToken() == JsonToken.START_OBJECT) {
          envelope = new Envelope(parser);
          envelope.readObject(List.of());
        }
      } catch (JacksonException cutOrBroken) {
        if (whole || envelope.offset() < start.length() / 2) {
          return NONE; // The reader of rows says what is wrong.
        }
        alone = true;
      }
      String rows = envelope.decide(alone);
      if (rows.equals(NONE) && !alone) {
        envelope.requireNoLaterPage();
      }
      return rows;
    }
  }

  private void requireNoLaterPage() throws IOException {
    try {
      List<String> lists = listsOfLaterWrapper();
      if (!lists.isEmpty()) {
        throw ambiguous(lists, NONE);
      }
    } catch (JacksonException cutOrBroken) {
      // The reader of rows says what is wrong.
    }
  }

  /** Reads the objects after this one, until one is plainly a listing or plainly wraps some. */
  private List<String> listsOfLaterWrapper() throws IOException {
    Envelope last = this;
    while ((!last.titled || last.hasListLikeListings())
        && !last.isFromCluster()
        && parser.nextToken() == JsonToken.START_OBJECT) {
      last = new Envelope(parser);
      last.readObject(List.of());
      if (last.signsOfWrapping() == BOTH_SIGNS) {
        return last.paths();
      }
    }
    return List.of();
  }

  private String decide(boolean alone) {
    if (isFromCluster()) {
      return NONE;
    }
    Candidate best =
        candidates.stream()
            .max(Comparator.comparing(Candidate::namedLikeList).thenComparingLong(Candidate::chars))
            .orElse(null);
    if (best != null) {
      String path = best.dotted();
      List<String> others =
          names.stream().filter(name -> !name.equals(best.path().get(0))).toList();
      boolean paged =
          others.stream().allMatch(name -> NameWords.of(name).anyMatch(PAGING_WORDS::contains));
      if (paged && best.namedLikeList()) {
        if (!best.titled() && liesUnderATitle(best.path())) {
          throw ambiguous(paths(), NONE);
        }
        if (best.inner().isEmpty()) {
          return path;
        }
        throw ambiguous(
            best.inner().stream().map(inner -> path + "." + inner).toList(), Quote.of(path));
      }
      if (mayWrap(alone) || (alone && !identified) || (paged && !others.isEmpty())) {
        throw ambiguous(paths(), NONE);
      }
    }
    if (alone ? 2 * tableChars > offset() : !identified && 2 * keyedChars > chars) {
      throw new CommandException(
          "The file looks like a table by column or by key; save it with one object for each "
              + "listing (in pandas, orient=\"records\"), or pass --rows . if it is one listing.");
    }
    return NONE;
  }

  private boolean liesUnderATitle(List<String> path) {
    return IntStream.range(1, path.size())
        .anyMatch(end -> withTitles.contains(path.subList(0, end)));
  }

  /** A hit, or the first line of an export. */
  private boolean isFromCluster() {
    return names.contains("_source") || names.contains("evenkeel_export");
  }

  /**
   * One sign raises the question, unless the object is one of several that look like listings. A
   * page can have an id too, so only a title outweighs being mostly lists.
   */
  private boolean mayWrap(boolean alone) {
    boolean likeAListing = isMostlyLists() ? titled : identified;
    return signsOfWrapping() >= ((likeAListing && !alone) ? BOTH_SIGNS : 1);
  }

  private boolean isMostlyLists() {
    return 2 * candidates.stream().mapToLong(Candidate::chars).sum() > chars;
  }

  /**
   * Counts these: a list has the name or the titles of listings, and lists are most of the text. A
   * list with both the name and the titles counts twice.
   */
  private int signsOfWrapping() {
    if (isFromCluster()) {
      return 0;
    }
    return candidates.stream().anyMatch(list -> list.namedLikeList() && list.titled())
        ? BOTH_SIGNS
        : (hasListLikeListings() ? 1 : 0) + (isMostlyLists() ? 1 : 0);
  }

  private boolean hasListLikeListings() {
    return candidates.stream().anyMatch(list -> list.namedLikeList() || list.titled());
  }

  private List<String> paths() {
    return candidates.stream().map(Candidate::dotted).toList();
  }

  private static CommandException ambiguous(List<String> lists, String otherwise) {
    String choice =
        lists.size() == 1
            ? Quote.all(lists) + " if they are the listings"
            : "once for each list of listings";
    return new CommandException(
        "The file has objects in %s; pass --rows %s, or else --rows %s to load what holds them."
            .formatted(Quote.all(lists), choice, otherwise));
  }

  /** Returns its first key, which is empty if it has none. */
  private String readObject(List<String> path) throws IOException {
    long from = offset();
    int members = 0;
    int collections = 0;
    String firstKey = "";
    var starts = new HashSet<String>();
    boolean keyed = false;
    boolean keyedListings = false;
    try {
      while (parser.nextToken() == JsonToken.FIELD_NAME) {
        var inner = new ArrayList<>(path);
        inner.add(parser.currentName());
        if (path.isEmpty()) {
          names.add(parser.currentName());
        }
        JsonToken value = parser.nextToken();
        if (value.isScalarValue()) {
          noteKey(path, inner.getLast());
        }
        firstKey = members++ == 0 ? inner.getLast() : firstKey;
        collections += value.isStructStart() ? 1 : 0;
        if (value == JsonToken.START_ARRAY) {
          readArray(inner);
        } else if (value == JsonToken.START_OBJECT && !starts.add(readObject(inner))) {
          keyed = true;
          keyedListings |= withTitles.contains(inner);
        }
      }
    } finally {
      chars = offset() - from; // The outermost object ends last.
      if ((members > 1 && collections == members) || keyedListings || (keyed && !identified)) {
        tableChars = Math.max(tableChars, chars);
      }
      keyedChars = Math.max(keyedChars, keyedListings ? chars : 0);
    }
    return firstKey;
  }

  private void noteKey(List<String> path, String key) {
    boolean title = isTitle(key);
    if (path.isEmpty()) {
      titled |= title;
      identified |= title || Ids.isUsualName(key);
    } else if (title) {
      withTitles.add(path);
    }
  }

  private void readArray(List<String> path) throws IOException {
    long from = offset();
    JsonToken first = parser.nextToken();
    boolean empty = first == JsonToken.END_ARRAY;
    while (first.isScalarValue()) {
      first = parser.nextToken();
    }
    var element = new Envelope(parser);
    List<String> later = List.of();
    try {
      if (first == JsonToken.START_OBJECT) {
        element.readObject(List.of());
        later = element.listsOfLaterWrapper();
      }
      for (JsonToken token = parser.currentToken();
          token != JsonToken.END_ARRAY;
          token = parser.nextToken()) {
        parser.skipChildren();
      }
    } finally {
      List<String> inner = element.mayWrap(false) ? element.paths() : later;
      var candidate = new Candidate(path, offset() - from, element.titled, inner);
      if (first == JsonToken.START_ARRAY) {
        tableChars = Math.max(tableChars, candidate.chars());
      } else if (first == JsonToken.START_OBJECT || (empty && candidate.namedLikeList())) {
        candidates.add(candidate);
      }
    }
  }

  private long offset() {
    return parser.currentLocation().getCharOffset();
  }
}
