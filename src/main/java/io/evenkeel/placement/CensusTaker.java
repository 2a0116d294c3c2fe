package io.evenkeel.placement;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.CoordinatorClient;
import io.evenkeel.map.MapSource;
import io.evenkeel.placement.Questions.Census;
import io.evenkeel.placement.Questions.CensusAnswer;
import io.evenkeel.placement.Questions.Counted;
import io.evenkeel.placement.Questions.Describe;
import io.evenkeel.placement.Questions.Description;
import io.evenkeel.placement.Questions.Steer;
import io.evenkeel.runtime.Loop;
import io.evenkeel.tree.Tree;
import io.evenkeel.wire.Hashes;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The root's duty: takes a census, spreads the revised list and its means, and ends fillings. */
final class CensusTaker {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration HURRIED = Duration.ofMillis(250);
  private static final Duration USUAL = Duration.ofSeconds(1);
  private static final Duration IDLE = Duration.ofSeconds(2);

  /** Unchanged means are spread again this often, for whoever missed them. */
  private static final long REPEAT_NANOS = Duration.ofSeconds(10).toNanos();

  /** The census hurries while one listing in this many changes from one to the next. */
  private static final int BULK_ONE_IN = 50;

  private final Loop loop;
  private final Tree tree;
  private final MapSource maps;
  private final CoordinatorClient coordinators;
  private final Loads loads;
  private final Floor floor;
  private final Fills fills = new Fills();
  private @Nullable WordList list;
  private @Nullable Steer spread;
  private long spreadAtNanos;
  private boolean hurriedForWords;

  CensusTaker(Loop loop, PlacementService.Host host, Loads loads, Floor floor) {
    this.loop = loop;
    this.tree = host.tree();
    this.maps = host.maps();
    this.coordinators = host.coordinators();
    this.loads = loads;
    this.floor = floor;
  }

  static Set<Long> pinnedIn(ClusterMap map) {
    return map.pinnedWords().stream().map(Hashes::of).collect(Collectors.toSet());
  }

  void start() {
    loop.schedule(USUAL, this::take);
  }

  private void take() {
    if (!tree.isRoot()) {
      list = null;
      loop.schedule(IDLE, this::take);
      return;
    }
    WordList current = list;
    if (current == null) {
      inheritList();
      return;
    }
    Set<Long> pinned = pinnedIn(maps.current());
    WordList.Question asked = current.question(pinned);
    tree.gather(new Census(asked), TIMEOUT)
        .thenAccept(
            gathered ->
                loop.execute(
                    () ->
                        loop.schedule(
                            finish(current, asked, pinned, gathered.answer()), this::take)));
  }

  /** A root that has just started knows no list, and must not spread that to those who do. */
  private void inheritList() {
    tree.gather(new Describe(), TIMEOUT)
        .thenAcceptAsync(
            gathered -> {
              Description newest = gathered.answer();
              list =
                  new WordList(newest == null ? loads.words() : new SteeredWords(newest.words()));
              take();
            },
            loop);
  }

  /** Uses a census, and returns the time until the next. */
  private Duration finish(
      WordList current, WordList.Question asked, Set<Long> pinned, @Nullable CensusAnswer answer) {
    if (answer == null || answer.counted().tally().servers() == 0) {
      return USUAL;
    }
    Tally tally = answer.counted().tally();
    Means means = current.update(asked, tally, answer.news(), pinned, loop.nowNanos());
    double least = Floor.of(tally.mean(SteeredWords.TOTAL), floor.settled(loop.nowNanos()));
    float worst = (float) tally.worstRatio(tally.tracked(asked.words(), pinned, least));
    spread(new Steer(means.words().hashes(), means.mean, worst, answer.counted().moved()));

    endFillings(answer.counted(), worst);

    long changes = answer.news().changes();
    if (changes > 0 && changes * BULK_ONE_IN >= tally.sums()[SteeredWords.TOTAL]) {
      hurriedForWords = false;
      return HURRIED;
    }
    hurriedForWords = current.hasWordsWaiting() && !hurriedForWords;
    if (hurriedForWords) {
      return HURRIED;
    }
    return changes > 0 || !answer.counted().filling().isEmpty() ? USUAL : IDLE;
  }

  private void endFillings(Counted counted, double worstRatio) {
    ClusterMap map = maps.current();
    boolean changing = !counted.filling().isEmpty() && Handovers.anyGroupChanging(map);
    double mean = counted.tally().mean(SteeredWords.TOTAL);
    for (int server :
        fills.finished(counted.filling(), mean, worstRatio, changing, loop.nowNanos())) {
      if (server < map.servers().size()) {
        var _ = coordinators.submit(new Command.Filled(map.server(server).replica()));
      }
    }
  }

  private void spread(Steer next) {
    boolean same =
        spread != null
            && Arrays.equals(spread.words(), next.words())
            && Arrays.equals(spread.means(), next.means())
            && spread.moved() == next.moved();
    if (!same || loop.nowNanos() - spreadAtNanos >= REPEAT_NANOS) {
      spread = next;
      spreadAtNanos = loop.nowNanos();
      tree.gather(next, TIMEOUT);
    }
  }
}
