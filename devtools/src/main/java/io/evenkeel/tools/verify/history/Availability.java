package io.evenkeel.tools.verify.history;

import io.evenkeel.tools.verify.history.Event.Fault;
import io.evenkeel.tools.verify.history.Event.Health;
import io.evenkeel.tools.verify.history.Event.Query;
import io.evenkeel.tools.verify.history.Event.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What each kind of fault cost the clients. These are measurements, and never violations. */
public final class Availability {
  private static final String NO_FAULT = "(no fault)";

  private static final long RETRY_MICROS = 1_000_000;

  /** From sending a write until the last of its prompt retries ended. */
  private record Stall(long start, long end) {}

  /** The cost of all faults of one kind. */
  private static final class Cost {
    private long searches;
    private long incomplete;
    private long failed;
    private long untaken;
    private long slowestSearchMicros;
    private long longestStallMicros;

    private String row(String kind, long times) {
      return "%-24s %5d %9d %10d %7d %9d %10d %11d"
          .formatted(
              kind,
              times,
              searches,
              incomplete,
              failed,
              untaken,
              slowestSearchMicros / 1000,
              longestStallMicros / 1000);
    }
  }

  private final Map<String, Cost> costs = new TreeMap<>();
  private final List<Fault> faults = new ArrayList<>();
  private long acknowledged;
  private long superseded;
  private long refused;
  private long untaken;
  private long unknown;
  private long healthyLooks;
  private long looks;
  private double worstRatio;
  private double worstHealthyRatio;
  private long longestSpellMicros;
  private long looksOver;
  private long moved;

  /** Adds a history, in which the given faults from outside also struck. */
  public void add(List<Event> history, List<Fault> outside) {
    List<Fault> struck = new ArrayList<>(outside);
    history.stream().filter(Fault.class::isInstance).map(Fault.class::cast).forEach(struck::add);
    struck.stream().filter(fault -> !faults.contains(fault)).forEach(faults::add);
    Map<String, Stall> stalls = new HashMap<>();
    var spell = new BalanceCheck.Spell();
    for (Event event : history) {
      if (event instanceof Query query) {
        add(query, during(struck, query.call().start(), query.call().end()));
      } else if (event instanceof Write write) {
        add(write, stalls, struck);
      } else if (event instanceof Health health) {
        add(health);
        longestSpellMicros = Math.max(longestSpellMicros, spell.extend(health));
      }
    }
  }

  public List<String> lines() {
    var lines = new ArrayList<String>();
    lines.add(
        "Fault                    Times  Searches Incomplete  Failed No router Slowest ms    Stall ms");
    costs.forEach(
        (kind, cost) ->
            lines.add(cost.row(kind, faults.stream().filter(f -> f.kind().equals(kind)).count())));
    lines.add("");
    lines.add(
        "Writes: %d acknowledged, %d superseded, %d refused, %d taken by no router, %d of unknown outcome. Listings moved: %d."
            .formatted(acknowledged, superseded, refused, untaken, unknown, moved));
    lines.add(
        "The worst word peaked at %.2fx in %d looks, and at %.2fx in the %d of a healthy cluster."
            .formatted(worstRatio, looks, worstHealthyRatio, healthyLooks));
    lines.add(
        "Of those, %d were above 1.3x, and the longest spell of them was %.1f s."
            .formatted(looksOver, longestSpellMicros / 1e6));
    return lines;
  }

  private static void add(Query query, Cost cost) {
    cost.searches++;
    if (query.call().status() == Event.NOT_SENT) {
      cost.untaken++;
    } else if (query.call().status() != 200) {
      cost.failed++;
    } else if (!query.complete()) {
      cost.incomplete++;
    }
    long micros = query.call().end() - query.call().start();
    cost.slowestSearchMicros = Math.max(cost.slowestSearchMicros, micros);
  }

  private void add(Write write, Map<String, Stall> stalls, List<Fault> struck) {
    Stall earlier = stalls.remove(write.change().id());
    long start = write.call().start();
    long since = earlier != null && start - earlier.end() < RETRY_MICROS ? earlier.start() : start;
    Cost cost = during(struck, since, write.call().end());
    cost.longestStallMicros = Math.max(cost.longestStallMicros, write.call().end() - since);
    if (write.acknowledged() || write.superseded() || write.conflicted()) {
      acknowledged += write.acknowledged() ? 1 : 0;
      superseded += write.superseded() ? 1 : 0;
      return;
    }
    stalls.put(write.change().id(), new Stall(since, write.call().end()));
    if (write.call().status() == Event.NOT_SENT) {
      untaken++;
    } else if (write.call().refused()) {
      refused++;
    } else {
      unknown++;
    }
  }

  private void add(Health health) {
    moved = Math.max(moved, health.moved());
    looks++;
    worstRatio = Math.max(worstRatio, health.ratio());
    if (health.healthy()) {
      healthyLooks++;
      looksOver += health.worst() > Health.PROMISED_RATIO ? 1 : 0;
      worstHealthyRatio = Math.max(worstHealthyRatio, health.worst());
    }
  }

  /** The first fault that overlaps a span of time takes the blame for it. */
  private Cost during(List<Fault> struck, long start, long end) {
    String kind =
        struck.stream()
            .filter(fault -> fault.start() <= end && start <= fault.end())
            .map(Fault::kind)
            .findFirst()
            .orElse(NO_FAULT);
    return costs.computeIfAbsent(kind, _ -> new Cost());
  }
}
