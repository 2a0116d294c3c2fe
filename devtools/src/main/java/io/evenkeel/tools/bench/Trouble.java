package io.evenkeel.tools.bench;

import io.evenkeel.tools.corpus.Write;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** How a workload's writes depart from the corpus's stream, to upset the balance. */
interface Trouble {
  Trouble NONE = _ -> Optional.empty();

  static Trouble of(Workload workload, Target target, Part part) {
    return switch (workload.name()) {
      case "herding" -> new Herding(part);
      case "drift" -> new Drift(target, part);
      case "busy-id" -> new BusyId();
      default -> NONE;
    };
  }

  /**
   * What to send in place of the stream's next bulk of that many, if anything. Call it from one
   * thread. The supplier may block.
   */
  Optional<Supplier<List<Write>>> insteadOfBulk(int count);

  default int mostInABulk() {
    return 500;
  }

  /** Whether this write carries its revision as an external version. Thread-safe. */
  default boolean isVersioned(Write write) {
    return true;
  }

  /** Text to end this listing's description with, of words that no search has. Thread-safe. */
  default String ending(Write write) {
    return "";
  }
}
