package io.evenkeel.coordinator;

import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes one survey of the other coordinators. */
final class Surveyor {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** The reports that came, and the leader's if one is working. */
  record Findings(Map<Integer, Survey.Report> reports, Survey.@Nullable Lead lead) {}

  private final Map<Integer, Survey.Report> reports = new TreeMap<>();
  private final CompletableFuture<Findings> findings = new CompletableFuture<>();
  private int outstanding;

  private Surveyor(int outstanding) {
    this.outstanding = outstanding;
  }

  /** Completes when a leader has answered, or all the others have answered or timed out. */
  static CompletableFuture<Findings> survey(
      List<Address> coordinators, int self, Loop loop, Calls calls) {
    var surveyor = new Surveyor(coordinators.size());
    surveyor.answered(self, null);
    for (int i = 0; i < coordinators.size(); i++) {
      int index = i;
      if (index != self) {
        Replies.onLoop(
            calls.call(coordinators.get(index), new Survey(), TIMEOUT),
            loop,
            report -> surveyor.answered(index, report));
      }
    }
    return surveyor.findings;
  }

  private void answered(int index, Survey.@Nullable Report report) {
    if (report != null) {
      reports.put(index, report);
    }
    Survey.Lead lead = report == null ? null : report.lead();
    if (--outstanding == 0 || lead != null) {
      findings.complete(new Findings(new TreeMap<>(reports), lead));
    }
  }
}
