package io.evenkeel.runtime;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What zone names such as {@code BST} mean. {@code java.time} takes a name for some region that is
 * akin to it, and then uses that region's clock. So it reads British Summer Time as Abidjan's, and
 * Arizona's MST as Denver's summer time. Here a name means its own offset.
 */
public final class ZoneNames {
  /** The names that OpenSearch takes, which mean a region there and so here too. */
  private static final Pattern REGIONS = Pattern.compile("EST|EDT|[CEW]ET|UTC|GMT.*");

  /** Other countries use these too. RFC 822 gives them to North America. */
  private static final Map<String, Integer> NORTH_AMERICAN =
      Map.of("CST", -6, "CDT", -5, "PST", -8);

  private static final Map<String, Set<ZoneOffset>> OFFSETS = offsets();

  private static final Pattern NAME =
      Pattern.compile(
          OFFSETS.keySet().stream()
              .sorted(Comparator.comparingInt(String::length).reversed())
              .map(Pattern::quote)
              .collect(Collectors.joining("|", "(?iu)(?<![a-z/_])(?=[a-z])(?:", ")(?![\\w/])")));

  private ZoneNames() {}

  /** The text with an offset for its zone name, or null if that has several, as IST does. */
  public static @Nullable String asOffsets(String text) {
    Matcher name = NAME.matcher(text);
    if (!name.find()) {
      return text;
    }
    Set<ZoneOffset> offsets = OFFSETS.getOrDefault(name.group(), Set.of());
    return offsets.size() == 1 ? name.replaceFirst(offsets.iterator().next().getId()) : null;
  }

  private static Map<String, Set<ZoneOffset>> offsets() {
    Map<String, Set<ZoneOffset>> offsets = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (String pattern : List.of("z", "zzzz")) {
      DateTimeFormatter names = DateTimeFormatter.ofPattern(pattern, Locale.US);
      for (String zone : ZoneId.getAvailableZoneIds()) {

        // A fixed winter and summer, because a listing must read the same whenever it is indexed.
        for (int month : new int[] {1, 7}) {
          var time = ZonedDateTime.of(2026, month, 15, 12, 0, 0, 0, ZoneId.of(zone));
          offsets.computeIfAbsent(names.format(time), _ -> new HashSet<>()).add(time.getOffset());
        }
      }
    }
    offsets.keySet().removeIf(REGIONS.asMatchPredicate());
    NORTH_AMERICAN.forEach((name, hours) -> offsets.put(name, Set.of(ZoneOffset.ofHours(hours))));
    return offsets;
  }
}
