package io.evenkeel.fanout;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** The first attempt at a source against its hedges, if it gets any. Exactly one of them counts. */
final class Race {
  private static final int MAX_RESCUES = 2;
  private static final Comparator<Attempt> FULLEST_FIRST =
      Comparator.comparingInt(Attempt::missingOwners).thenComparingInt(Attempt::unanswered);

  private final Source source;
  private final Consumer<Attempt> whenWon;
  private final List<Attempt> attempts = new ArrayList<>(2);
  private int rescues;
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

  /** For a source that is late. */
  void hedgeWithin(HedgeBudget budget) {
    if (!won
        && attempts.size() == 1
        && attempts.getFirst().isHedgeable()
        && budget.spend(source.owners().size())) {
      hedge();
    }
  }

  /**
   * For a source that is overdue by that many periods. Its server answers probes, so it has a stuck
   * disk or lost the request, and waiting for the budget would mean waiting for the timeout.
   */
  void rescue(long periods) {
    if (!won && rescues < Math.min(periods, MAX_RESCUES)) {
      rescues++;
      hedge();
    }
  }

  private void hedge() {
    attempts.add(attempts.getLast().hedge());
    attempts.getLast().start();
  }

  private void finished(Attempt attempt) {
    if (won) {
      return;
    } else if (attempt.missingOwners() == 0) {
      win(attempt);
    } else if (attempts.size() == 1 && attempt.deservesSecondOpinion()) {
      hedge();
    } else if (hasTwoOpinions()) {
      attempts.getFirst().confirmOutage(fullest().missingOwners());
      win(fullest());
    } else if (attempts.stream().allMatch(Attempt::isDone)) {
      win(fullest());
    }
  }

  private Attempt fullest() {
    return attempts.stream().filter(Attempt::isDone).min(FULLEST_FIRST).orElseThrow();
  }

  /** A second hedge can go back to the first relay, which then counts once. */
  private boolean hasTwoOpinions() {
    return attempts.stream().flatMapToInt(each -> each.partialFrom().stream()).distinct().count()
        >= 2;
  }

  private void win(Attempt winner) {
    won = true;
    for (Attempt attempt : attempts) {
      attempt.abandon();
      if (attempt.missingOwners() > winner.missingOwners()) {
        attempt.outdone();
      }
    }
    whenWon.accept(winner);
  }
}
