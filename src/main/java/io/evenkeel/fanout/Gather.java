package io.evenkeel.fanout;

import io.evenkeel.fanout.Protocol.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One frame on its way: a race per source, the judgement of who is late, and the merge. */
final class Gather {
  /** Nobody is late before this. */
  private static final int PATIENCE_MILLIS = 25;

  /**
   * Nor before this, while most of many sources have not answered. That is overload and not a
   * failure, and asking everybody's neighbours as well would feed it.
   */
  private static final int GENERAL_PATIENCE_MILLIS = 1000;

  private static final int MANY_SOURCES = 8;

  /** A source is late once it has taken this many times as long as the median one. */
  private static final int LATE_FACTOR = 3;

  /** A source is overdue, and hedged whatever the budget, once it is past both of these. */
  private static final int OVERDUE_MILLIS = 320;

  private static final int OVERDUE_FACTOR = 10;

  /** Past this age, a frame is looked at only every so often, so that a backlog costs little. */
  private static final int OLD_MILLIS = 150;

  private static final int OLD_CHECK_MILLIS = 25;

  /** What to call when half of the sources have finished, and when all have. */
  record Progress(Runnable halfDone, Consumer<List<Answer>> done) {}

  private final Peers peers;
  private final List<Job> jobs;
  private final Progress progress;
  private final List<Race> races = new ArrayList<>();
  private final List<Reply> replies = new ArrayList<>();
  private final List<Integer> missing = new ArrayList<>();
  private final long startMillis;

  /** One relay can then hold up most of a cheap frame, and leave no fair median to judge it by. */
  private final boolean hasFewRelays;

  private long medianMillis = -1;
  private int finished;

  Gather(Peers peers, Frame frame, List<Job> jobs, List<Source> sources, Progress progress) {
    this.peers = peers;
    this.jobs = jobs;
    this.progress = progress;
    startMillis = peers.watchedMillis();
    hasFewRelays =
        !frame.costly()
            && sources.size() < MANY_SOURCES
            && sources.stream().allMatch(Source.Range.class::isInstance);
    for (Source source : sources) {
      races.add(new Race(peers, frame, source, winner -> finished(source, winner)));
    }
  }

  void start() {
    if (races.isEmpty()) {
      progress.done.accept(merge());
    }
    races.forEach(Race::start);
  }

  boolean isDone() {
    return finished == races.size();
  }

  void check(HedgeBudget budget) {
    long elapsedMillis = peers.watchedMillis() - startMillis;
    boolean mostAreLate = medianMillis < 0 && races.size() >= MANY_SOURCES;
    if (elapsedMillis < (mostAreLate ? GENERAL_PATIENCE_MILLIS : PATIENCE_MILLIS)
        || (elapsedMillis > OLD_MILLIS && elapsedMillis % OLD_CHECK_MILLIS != 0)) {
      return;
    }
    boolean late = medianMillis >= 0 && elapsedMillis >= LATE_FACTOR * medianMillis;
    for (Race race : races) {
      race.chase();
      if (late) {
        race.hedgeWithin(budget);
        race.rescue(elapsedMillis / Math.max(OVERDUE_MILLIS, OVERDUE_FACTOR * medianMillis));
      }
      if (hasFewRelays && elapsedMillis >= GENERAL_PATIENCE_MILLIS) {
        race.rescue(1);
      }
    }
  }

  private void finished(Source source, Attempt winner) {
    replies.addAll(winner.replies());
    if (winner.unanswered() > 0) {
      missing.addAll(source.owners());
    }
    if (++finished == Math.ceilDiv(races.size(), 2)) {
      medianMillis = peers.watchedMillis() - startMillis;
      progress.halfDone.run();
    }
    if (isDone()) {
      progress.done.accept(merge());
    }
  }

  private List<Answer> merge() {
    List<Answer> merged = new ArrayList<>(jobs.size());
    for (int i = 0; i < jobs.size(); i++) {
      List<Answer> parts = new ArrayList<>(replies.size());
      for (Reply reply : replies) {
        parts.add(reply.answers().get(i));
      }
      merged.add(Answer.merge(jobs.get(i).plan(), parts, missing));
    }
    return merged;
  }
}
