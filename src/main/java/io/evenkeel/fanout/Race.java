package io.evenkeel.fanout;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** The first attempt at a source against its hedge, if it gets one. Exactly one of them counts. */
final class Race {
  private final Source source;
  private final Consumer<Attempt> whenWon;
  private final List<Attempt> attempts = new ArrayList<>(2);
  private boolean won;

  Race(Peers peers, Frame frame, Source source, Consumer<Attempt> whenWon) {
    this.source = source;
    this.whenWon = whenWon;
    attempts.add(new Attempt(peers, frame, source, this::finished));
  }

  void start() {
    attempts.getFirst().start();
  }

  void chase() {
    for (int i = 0; i < attempts.size() && !won; i++) {
      attempts.get(i).chase();
    }
  }

  void hedgeWithin(HedgeBudget budget) {
    Attempt first = attempts.getFirst();
    if (!won
        && attempts.size() == 1
        && first.isHedgeable()
        && budget.spend(source.owners().size())) {
      attempts.add(first.hedge());
      attempts.getLast().start();
    }
  }

  private void finished(Attempt attempt) {
    if (won || (attempt.unanswered() > 0 && !attempts.stream().allMatch(Attempt::isDone))) {
      return;
    }
    won = true;
    Attempt winner =
        attempt.unanswered() == 0
            ? attempt
            : attempts.stream().min(Comparator.comparingInt(Attempt::unanswered)).orElseThrow();
    attempts.forEach(Attempt::abandon);
    whenWon.accept(winner);
  }
}
