package io.evenkeel.tools.load;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A part of a cell's format between semicolons, such as {@code [<=99999]"D-"00000}. */
final class FormatSection {
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?is)\"(?<quoted>[^\"]*)\"|\\\\(?<guarded>.)|\\[(?<test>[<>=]+)(?<limit>-?\\d+(\\.\\d+)?)\\]"
              + "|[_*].|\\[[^\\]]*\\]|general|standard|(?<symbol>.)");
  private static final Pattern WHOLE_NUMBER = Pattern.compile("[-+/() \\d#]*[0#][-+/() \\d]*");

  private final StringBuilder symbols = new StringBuilder();
  private final StringBuilder picture = new StringBuilder();

  /** Where the picture has a place for a digit. A zero elsewhere is fixed text. */
  private final BitSet places = new BitSet();

  private String test = "";
  private double limit;
  private boolean whole;
  private boolean zeros;

  static List<FormatSection> allOf(String format) {
    var sections = new ArrayList<>(List.of(new FormatSection()));
    for (Matcher token = TOKEN.matcher(format); token.find(); ) {
      if (token.group().equals(";")) {
        sections.add(new FormatSection());
      } else {
        sections.getLast().add(token);
      }
    }
    for (FormatSection section : sections) {
      section.whole = WHOLE_NUMBER.matcher(section.symbols).matches();
      section.zeros = section.symbols().matches("[-/() ]*0[-/() 0]*0[-/() ]*");
    }
    return sections;
  }

  private void add(Matcher token) {
    if (token.group("test") != null) {
      test = token.group("test");
      limit = Double.parseDouble(token.group("limit"));
    } else if (token.group("symbol") != null) {
      places.set(picture.length(), token.group().equals("0") || token.group().equals("#"));
      symbols.append(token.group());
      picture.append(token.group());
    } else if (token.group("quoted") != null || token.group("guarded") != null) {
      picture.append(token.group(token.group("quoted") == null ? "guarded" : "quoted"));
    }
  }

  /** What is neither fixed text, a colour nor a condition, in lower case. */
  String symbols() {
    return symbols.toString().toLowerCase(Locale.ROOT);
  }

  /** The symbols with the fixed text among them. */
  String picture() {
    return picture.toString();
  }

  /** Of a number that is not negative, and that no earlier section has taken. */
  boolean appliesTo(double value) {
    return test.isEmpty() || test.contains(value < limit ? "<" : value > limit ? ">" : "=");
  }

  /** Whether it is made to pad, or else shows digits before or among the number's own. */
  boolean makesACodeOf(String digits) {
    return zeros
        || (whole
            && filled(digits, places.length()).chars().filter(Character::isDigit).count()
                > digits.length());
  }

  /** Whether release 0.3.0 took it for a code's. */
  boolean isOfZerosAlone() {
    return zeros && picture.chars().filter(c -> c == '0').count() == places.cardinality();
  }

  String show(String digits) {
    return filled(digits, picture.length()).strip();
  }

  /** Puts the digits in the picture's start from the right. The first place takes all the rest. */
  private String filled(String digits, int length) {
    var text = new StringBuilder(picture.substring(0, length));
    int left = digits.length();
    for (int at = places.length() - 1; at >= 0; at = places.previousSetBit(at - 1)) {
      int from = at == places.nextSetBit(0) ? 0 : Math.max(0, left - 1);
      if (left > 0 || text.charAt(at) == '#') {
        text.replace(at, at + 1, digits.substring(from, left));
      }
      left = from;
    }
    return text.toString();
  }
}
