package io.evenkeel.tools.verify;

import io.evenkeel.tools.client.Terminal;
import io.evenkeel.tools.verify.history.Availability;
import io.evenkeel.tools.verify.history.Checker;
import io.evenkeel.tools.verify.history.Event;
import io.evenkeel.tools.verify.history.Event.Fault;
import io.evenkeel.tools.verify.history.Findings;
import io.evenkeel.tools.verify.history.Findings.Violation;
import io.evenkeel.tools.verify.history.Promise;
import io.evenkeel.tools.verify.history.Recorder;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;

/** Checks history files and prints one report on them all. */
final class HistoryReport {
  private static final int BROKEN = 1;

  /** A failure too. Long runs still meet it, so it must not hide a wrong answer. */
  private static final int BRIEFLY_UNBALANCED = 3;

  private static final int EXAMPLES = 3;
  private static final int EVIDENCE_CHARACTERS = 900;

  private HistoryReport() {}

  /** Returns the exit code. */
  static int print(List<Path> histories, List<Fault> outside, PrintWriter out) throws IOException {
    var findings = new Findings();
    var availability = new Availability();
    for (Path file : histories) {
      List<Event> history = Recorder.read(file);
      Checker.check(history, findings);
      availability.add(history, outside);
    }
    out.println();
    availability.lines().forEach(out::println);
    out.printf("%n%-58s %10s %10s%n", "Promise", "Checks", "Violations");
    List<Violation> violations = findings.violations();
    for (Promise promise : Promise.values()) {
      List<Violation> broken = violations.stream().filter(v -> v.promise() == promise).toList();
      out.printf("%-58s %10d %10d%n", promise.words(), findings.checks(promise), broken.size());
      for (Violation example : broken.subList(0, Math.min(EXAMPLES, broken.size()))) {
        String evidence = Terminal.plain(example.evidence(), EVIDENCE_CHARACTERS);
        out.printf("  %1$tT.%1$tL %2$s%n", example.time() / 1000, evidence);
      }
    }
    return conclude(violations, out);
  }

  private static int conclude(List<Violation> violations, PrintWriter out) {
    if (violations.isEmpty()) {
      out.println("\nEvery promise held.");
      return 0;
    }
    List<Promise> broken = violations.stream().map(Violation::promise).toList();
    if (List.of(Promise.BALANCED, Promise.RETURNED).containsAll(broken)) {
      String when = broken.contains(Promise.BALANCED) ? "" : " at a server's return";
      out.printf("%nA word was briefly above 1.3x%s. Every other promise held.%n", when);
      return BRIEFLY_UNBALANCED;
    }
    out.println("\nPromises were broken.");
    return BROKEN;
  }
}
