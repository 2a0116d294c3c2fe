package io.evenkeel.tools.verify.faults;

import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.local.NodeFolder;
import io.evenkeel.tools.verify.history.Event.Awaited;
import io.evenkeel.tools.verify.history.Event.Fault;
import io.evenkeel.tools.verify.history.Promise;
import io.evenkeel.tools.verify.history.Recorder;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Deals faults in shuffled rounds, so that each kind comes up, and requires recovery from each. */
public final class Saboteur {
  private static final int CALM_MILLIS = 1500;

  private final Stage stage;
  private final Recorder recorder;
  private final PrintWriter out;

  public Saboteur(Stage stage, PrintWriter out) {
    this.stage = stage;
    this.recorder = stage.session.recorder();
    this.out = out;
  }

  /** Ends early if the cluster does not recover. A time of zero means one round. */
  public void run(List<FaultKind> kinds, Duration time) throws IOException {
    long end = recorder.now() + time.toMillis() * 1000;
    do {
      var round = new ArrayList<>(kinds);
      Collections.shuffle(round, stage.random);
      if (round.isEmpty()) {
        Stage.sleep(CALM_MILLIS);
      }
      for (FaultKind kind : round) {
        Stage.sleep(CALM_MILLIS);
        if ((!time.isZero() && recorder.now() > end) || !strike(kind)) {
          return;
        }
      }
    } while (recorder.now() < end);
  }

  private boolean strike(FaultKind kind) throws IOException {
    long start = recorder.now();
    String problem = "";
    try {
      kind.strike(stage);
      stage.awaitGreen();
      List<String> ended =
          stage.all("").stream().filter(node -> !node.isRunning()).map(NodeFolder::name).toList();
      if (!ended.isEmpty()) {
        problem = "These nodes ended by themselves: " + ended;
      }
    } catch (CommandException failure) {
      problem = String.valueOf(failure.getMessage());
    }
    long end = recorder.now();
    Fault fault = recorder.add(new Fault(start, end, kind.toString(), stage.takeVictims()));
    recorder.add(new Awaited(end, Promise.RECOVERS, problem.isEmpty(), kind + ": " + problem));
    out.printf(
        "%tT %5.1f s  %s %s %s%n",
        start / 1000, (end - start) / 1e6, kind, fault.detail(), problem);
    return problem.isEmpty();
  }
}
