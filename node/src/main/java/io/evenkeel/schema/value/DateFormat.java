package io.evenkeel.schema.value;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One or more ways to write a date, joined by {@code ||}. By default the first is used for
 * printing.
 */
public final class DateFormat {
  private static final int MAX_LENGTH = 256;
  private static final Pattern PADDING = Pattern.compile("(^|\\|\\|)\\s|\\s($|\\|\\|)");
  private static final LoadingCache<String, DateFormat> CACHE =
      Caffeine.newBuilder().maximumSize(256).executor(Runnable::run).build(DateFormat::build);

  public static final DateFormat DEFAULT = of("strict_date_optional_time||epoch_millis");

  private final String name;
  private final List<DateSpelling> spellings;
  private final DateSpelling printer;
  private final String printerName;

  /** The parts that earlier releases read otherwise, as they did. Stored dates may follow those. */
  private final List<DateSpelling> earlier;

  /** Whether a part has spaces around it. Dates that follow it to the letter have them too. */
  private final boolean padded;

  private DateFormat(
      String name,
      List<DateSpelling> spellings,
      List<DateSpelling> earlier,
      DateSpelling printer,
      String printerName) {
    this.printerName = printerName;
    this.earlier = earlier;
    this.name = name;
    this.spellings = spellings;
    this.printer = printer;
    padded = name.indexOf(' ') >= 0 && PADDING.matcher(name).find();
  }

  private static DateFormat build(String name) {
    if (name.length() > MAX_LENGTH) {
      throw new IllegalArgumentException(
          "a date format is limited to " + MAX_LENGTH + " characters");
    }
    // A leading 8 once asked Elasticsearch for java.time's patterns, and is still in old mappings.
    String parts = name.replaceFirst("^8(?=[\\s\\[]*[A-Za-z])", "");
    var spellings =
        Stream.of(parts.split("\\|\\|", -1)).map(String::trim).map(DateSpelling::named).toList();
    boolean plain = parts.equals(name) && !PADDING.matcher(name).find();
    return new DateFormat(
        name,
        spellings,
        plain ? List.of() : literal(name),
        spellings.getFirst(),
        parts.split("\\|\\|", 2)[0].trim());
  }

  /** The parts with a leading 8, and the spaces around them, as text that a date must have. */
  private static List<DateSpelling> literal(String name) {
    try {
      return Stream.of(name.split("\\|\\|", -1)).map(DateSpelling::named).toList();
    } catch (IllegalArgumentException _) {
      return List.of(); // Earlier releases refused this format.
    }
  }

  public static DateFormat of(String name) {
    return CACHE.get(name);
  }

  /** One that reads as this does, and prints as the other does. */
  public DateFormat printingAs(DateFormat other) {
    return new DateFormat(name, spellings, earlier, other.printer, other.printerName);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof DateFormat that
        && name.equals(that.name)
        && printerName.equals(that.printerName);
  }

  @Override
  public int hashCode() {
    return name.hashCode();
  }

  /** Reads a date as epoch milliseconds, in UTC unless it names a zone. */
  public long parse(String text) {
    return parse(text, ZoneOffset.UTC, false);
  }

  /**
   * Reads a date as epoch milliseconds.
   *
   * @param zone applies if the text names none
   * @param roundUp whether time fields that the text lacks take their largest value
   */
  public long parse(String text, ZoneId zone, boolean roundUp) {
    Long millis = tryParse(text, zone, roundUp);
    if (millis == null) {
      millis = tryParse(earlier, text, zone, roundUp);
    }
    if (millis == null) {
      throw new IllegalArgumentException(
          "failed to parse date field [%.100s] with format [%s]".formatted(text, name));
    }
    return millis;
  }

  /** Whether the text is a date by this release's own rules. */
  public boolean accepts(String text) {
    return tryParse(text, ZoneOffset.UTC, false) != null;
  }

  public String print(long millis, ZoneId zone) {
    return printer.print(millis, zone);
  }

  private @Nullable Long tryParse(String text, ZoneId zone, boolean roundUp) {
    return tryParse(spellings, padded ? text.trim() : text, zone, roundUp);
  }

  private static @Nullable Long tryParse(
      List<DateSpelling> spellings, String text, ZoneId zone, boolean roundUp) {
    if (text.length() > MAX_LENGTH) {
      return null;
    }
    for (DateSpelling spelling : spellings) {
      try {
        Long millis = spelling.parse(text, zone, roundUp);
        if (millis != null) {
          return millis;
        }
      } catch (DateTimeException | ArithmeticException _) {
        // Well formed but impossible, such as 30 February: a later spelling may still fit.
      }
    }
    return null;
  }
}
