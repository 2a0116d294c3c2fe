package io.evenkeel.tools.verify.history;

import io.evenkeel.tools.verify.history.Event.Census;
import io.evenkeel.tools.verify.history.Event.Query;
import io.evenkeel.tools.verify.history.Event.Survey;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Checks that an incomplete answer names the right servers. Add all surveys first. */
final class NameCheck {
  /** A few anchors may have moved away and back between two surveys. */
  private static final int FEWEST_STRAYS = 3;

  private static final double MOST_STRAYS = 0.25;

  private final Set<String> servers = new HashSet<>();
  private final TreeMap<Long, Survey> surveys = new TreeMap<>();
  private final Findings findings;

  NameCheck(Findings findings) {
    this.findings = findings;
  }

  void add(Survey survey) {
    servers.addAll(survey.servers());
    surveys.put(survey.time(), survey);
  }

  void check(Query query) {
    List<String> named = query.coverage().missing();
    if (named.isEmpty() || servers.isEmpty()) {
      return;
    }
    long end = query.call().end();
    findings.check(
        Promise.NAMED, servers.containsAll(named), end, () -> "no such server in " + query);
    List<String> owners = query instanceof Census census ? ownersOfSkipped(census) : List.of();
    if (!owners.isEmpty()) {
      List<String> strays = owners.stream().filter(owner -> !named.contains(owner)).toList();
      findings.check(
          Promise.NAMED,
          strays.size() < FEWEST_STRAYS || strays.size() <= MOST_STRAYS * owners.size(),
          end,
          () -> "%s named %s, but skipped listings of %s".formatted(query.call(), named, owners));
    }
  }

  /** For each anchor that the page passed over, its server, if it had the same before and after. */
  private List<String> ownersOfSkipped(Census census) {
    Map.Entry<Long, Survey> before = surveys.lowerEntry(census.call().start());
    Map.Entry<Long, Survey> after = surveys.higherEntry(census.call().end());
    if (before == null || after == null || census.hits().isEmpty()) {
      return List.of();
    }
    int last = Collections.min(census.hits());
    return before.getValue().owners().entrySet().stream()
        .filter(owned -> owned.getValue().equals(after.getValue().owners().get(owned.getKey())))
        .filter(owned -> owned.getKey() > last && census.question().mayShow(owned.getKey()))
        .filter(owned -> !census.hits().contains(owned.getKey()))
        .map(Map.Entry::getValue)
        .sorted()
        .toList();
  }
}
