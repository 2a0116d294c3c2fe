package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.evenkeel.runtime.CommandException;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** A table's first row: whether it is the headings, and the field names that they give. */
final class Headings {
  private static final Set<String> USUAL_WORDS =
      NameWords.setOf(
          "id ref reference no job jobs title name description summary text company employer firm"
              + " agency location city state country address salary pay type category date posted"
              + " url link titel beschreibung firma ort titre poste entreprise ville lieu título"
              + " titulo empresa ciudad descripción");
  private static final Pattern IDENTIFIER =
      Pattern.compile("\\p{L}+(_\\p{L}+)+|\\p{Ll}{2,}(\\p{Lu}\\p{L}+)+");
  private static final Pattern ADDRESS = Pattern.compile("https?://\\S+|\\S+@\\S+\\.\\S+");
  private static final Pattern UNIT = Pattern.compile("\\D{1,20}");
  private static final Pattern BRACKETED = Pattern.compile("[(\\[]\\D{1,20}[)\\]]");
  private static final Pattern NOT_IN_NAMES = Pattern.compile("[^\\p{L}\\p{M}\\p{N}]+");
  private static final Pattern OUTER_BARS = Pattern.compile("^_|_$");

  private Headings() {}

  /** Turns {@code Hours/Shift} into {@code hours_shift}. */
  static String fieldName(String heading) {
    String plain =
        Normalizer.normalize(heading, Normalizer.Form.NFC)
            .toLowerCase(Locale.ROOT)
            .replace("#", " number ");
    return OUTER_BARS.matcher(NOT_IN_NAMES.matcher(plain).replaceAll("_")).replaceAll("");
  }

  /** The index's own name for the heading if it has exactly one, and otherwise the usual name. */
  private static String fieldName(String heading, Map<String, JsonNode> mapped) {
    if (mapped.containsKey(heading)) {
      return heading;
    }
    String usual = fieldName(heading);
    List<String> alike =
        mapped.keySet().stream().filter(field -> fieldName(field).equals(usual)).toList();
    return alike.size() == 1 && !usual.isEmpty() ? alike.getFirst() : usual;
  }

  /**
   * Whether it fills a part of a mapped point or range, as at.lat beside at.lon or pay.gte does.
   */
  private static boolean isPart(
      String heading, List<String> headings, Map<String, JsonNode> mapped) {
    String whole = heading.substring(0, Math.max(0, heading.lastIndexOf('.')));
    JsonNode mapping = mapped.get(whole);
    String type = mapping == null || headings.contains(whole) ? "" : mapping.path("type").asText();
    List<String> pair = List.of(whole + ".lat", whole + ".lon");
    return type.endsWith("_range")
        ? heading.matches(".*\\.[gl]te?") && !mapped.containsKey(fieldName(heading))
        : type.equals("geo_point") && pair.contains(heading) && headings.containsAll(pair);
  }

  /**
   * A distinct field name for each heading, given the fields that the index has. A name goes to the
   * heading that spells it exactly, or else to the first that wants it. The others are numbered.
   */
  static List<String> fieldNames(List<String> headings, Map<String, JsonNode> mapped) {
    var names = new ArrayList<String>();
    var owners = new HashMap<String, Integer>();
    for (String heading : headings) {
      String wanted = isPart(heading, headings, mapped) ? heading : fieldName(heading, mapped);
      if (!wanted.equals(heading) && headings.contains(wanted)) {
        wanted = fieldName(heading);
      }
      String name = wanted.isEmpty() ? "column_" + (names.size() + 1) : wanted;
      owners.putIfAbsent(name, headings.contains(name) ? headings.indexOf(name) : names.size());
      names.add(name);
    }
    for (int column = 0; column < names.size(); column++) {
      String base = names.get(column);
      for (int copy = 2; owners.getOrDefault(names.get(column), column) != column; copy++) {
        names.set(column, base + "_" + copy);
      }
      owners.put(names.get(column), column);
    }
    return List.copyOf(names);
  }

  /** Throws unless more of the row's cells look like headings than like the values below them. */
  static void require(long line, List<String> first, List<List<String>> below) {
    if (2 * first.stream().filter(cell -> !cell.isEmpty()).count() < first.size()) {
      throw new CommandException(
          "Line %d is mostly empty, so it is not the headings; try --skip-lines %d, or --columns."
              .formatted(line, line));
    }
    List<List<String>> rows =
        below.stream().filter(row -> row.size() == first.size() && !row.equals(first)).toList();
    int votes = 0;
    for (int column = 0; column < first.size(); column++) {
      int at = column;
      boolean lettered = first.get(at).equalsIgnoreCase(Character.toString('a' + at));
      votes += lettered ? 1 : vote(first.get(at), rows.stream().map(row -> row.get(at)).toList());
    }
    // If no row fits under it, the survey has more to say about why.
    if (votes <= 0 && (below.isEmpty() || !rows.isEmpty())) {
      throw new CommandException(
          "Line %d (%s) may not be the headings; pass --skip-lines if it is a title, --columns A,B,C if it is a listing, or else --headings."
              .formatted(line, Quote.of(String.join(", ", first))));
    }
  }

  /**
   * Whether the row under the headings gives their units: it has no digits, and words only above
   * numbers or in brackets, though the table has a column of text.
   */
  static boolean areUnits(List<String> second, List<List<String>> below) {
    List<List<String>> rows = below.stream().filter(row -> row.size() == second.size()).toList();
    boolean aboveNumbers = false;
    boolean lacksText = false;
    for (int column = 0; column < second.size(); column++) {
      int at = column;
      List<String> values = values(rows.stream().map(row -> row.get(at)).toList());
      boolean typed = !values.isEmpty() && values.stream().allMatch(Headings::isTyped);
      String cell = second.get(at);
      boolean blank = Values.isPlaceholder(cell);
      if (!blank
          && !(typed
              ? !isTyped(cell) && UNIT.matcher(cell).matches()
              : BRACKETED.matcher(cell).matches())) {
        return false;
      }
      aboveNumbers |= typed && !blank;
      lacksText |= !typed && !values.isEmpty();
    }
    return aboveNumbers && lacksText;
  }

  private static List<String> values(List<String> column) {
    return column.stream().filter(value -> !Values.isPlaceholder(value)).toList();
  }

  /** Returns 1 for a heading, -1 for a value and 0 for no sign of either. */
  private static int vote(String cell, List<String> column) {
    if (Values.isPlaceholder(cell)) {
      return 0;
    }
    if (isTyped(cell) || column.contains(cell)) {
      return -1;
    }
    List<String> values = values(column);
    boolean unlikeItsColumn =
        (!values.isEmpty() && values.stream().allMatch(Headings::isTyped))
            || (isIdentifier(cell) && values.stream().noneMatch(Headings::isIdentifier));
    boolean usual =
        !fieldName(cell).isEmpty() && NameWords.of(cell).allMatch(USUAL_WORDS::contains);
    return unlikeItsColumn || usual ? 1 : 0;
  }

  private static boolean isIdentifier(String cell) {
    return cell.length() <= Values.SHORT && IDENTIFIER.matcher(cell).matches();
  }

  /** Whether it is a number, a date or the like, as a heading seldom is. */
  static boolean isTyped(String cell) {
    return cell.length() <= 4 * Values.SHORT
        && (DecimalMark.parseEither(cell) != null
            || Values.isAmount(cell)
            || Values.asBoolean(cell) != null
            || Values.isPoint(TextNode.valueOf(cell))
            || DateOrder.DMY.toIso(cell) != null
            || DateOrder.MDY.toIso(cell) != null
            || ADDRESS.matcher(cell).matches());
  }
}
