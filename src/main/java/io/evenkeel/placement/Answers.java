package io.evenkeel.placement;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.placement.Questions.Census;
import io.evenkeel.placement.Questions.CensusAnswer;
import io.evenkeel.placement.Questions.Count;
import io.evenkeel.placement.Questions.CountEach;
import io.evenkeel.placement.Questions.Counted;
import io.evenkeel.placement.Questions.Describe;
import io.evenkeel.placement.Questions.Description;
import io.evenkeel.placement.Questions.Name;
import io.evenkeel.placement.Questions.Names;
import io.evenkeel.placement.Questions.ServerCounts;
import io.evenkeel.placement.Questions.Steer;
import io.evenkeel.runtime.Loop;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** One server's answers to the questions that come down the tree. */
final class Answers {
  private static final long NEVER_MILLIS = Duration.ofDays(365).toMillis();

  private final int self;
  private final Loop loop;
  private final MapSource maps;
  private final Loads loads;
  private final Floor floor;
  private final ShareCounter counter;
  private final LongSupplier moved;
  private final Runnable listChanged;
  private final History history = new History();
  private boolean steered;
  private long steeredAtNanos;

  /**
   * Creates the answers.
   *
   * @param moved the listings moved so far in the groups that this server leads
   */
  Answers(
      int self,
      Loop loop,
      MapSource maps,
      Loads loads,
      Floor floor,
      ShareCounter counter,
      LongSupplier moved,
      Runnable listChanged) {
    this.self = self;
    this.loop = loop;
    this.maps = maps;
    this.loads = loads;
    this.floor = floor;
    this.counter = counter;
    this.moved = moved;
    this.listChanged = listChanged;
  }

  void registerWith(Tree tree) {
    tree.register(Census.class, loop, this::census, CensusAnswer::merge);
    tree.register(Steer.class, loop, this::steer, Integer::sum);
    tree.register(Describe.class, loop, _ -> completedFuture(describe()), Description::merge);
    tree.register(
        Count.class,
        loop,
        count -> counter.exact().thenApply(_ -> counted(count.words())),
        Counted::merge);
    tree.register(
        CountEach.class,
        loop,
        count -> counter.exact().thenApply(_ -> countHere(count.words())),
        ServerCounts::merge);
    tree.register(Name.class, loop, name -> completedFuture(names(name.words())), Names::merge);
  }

  private CompletableFuture<CensusAnswer> census(Census census) {
    loads.censusTaken();
    if (!counter.exact().isDone()) {
      return failedFuture(new IllegalStateException("the words are being recounted"));
    }
    WordList.Question asked = census.asked();
    return completedFuture(new CensusAnswer(counted(asked.words()), counter.takeNews(asked)));
  }

  private CompletableFuture<Integer> steer(Steer steer) {
    boolean sameList = Arrays.equals(steer.words(), loads.words().hashes());
    SteeredWords words = sameList ? loads.words() : new SteeredWords(steer.words());
    loads.steer(new Means(words, steer.means(), CensusTaker.pinnedIn(maps.current())));
    if (!sameList) {
      listChanged.run();
    }
    steered = true;
    steeredAtNanos = loop.nowNanos();
    floor.note(steer.means()[SteeredWords.TOTAL], steeredAtNanos);
    history.add(steer.worstRatio(), steer.moved(), steeredAtNanos);
    return completedFuture(1);
  }

  private Description describe() {
    long now = loop.nowNanos();
    long ageMillis = steered ? Duration.ofNanos(now - steeredAtNanos).toMillis() : NEVER_MILLIS;
    return new Description(
        loads.words().hashes(), floor.settled(now), history.samples(now), ageMillis);
  }

  /** A draining server is left out: it would pull the mean down and make the rest look full. */
  private Counted counted(long[] words) {
    ClusterMap map = maps.current();
    boolean up = self < map.servers().size() && map.server(self).state() == ServerInfo.State.UP;
    Tally tally = up ? Tally.of(self, counter.counts().counts(words)) : Tally.NONE;
    int listings = counter.counts().count(SteeredWords.EVERY_LISTING);
    return new Counted(
        tally,
        moved.getAsLong(),
        up && map.server(self).filling() ? Map.of(self, listings) : Map.of());
  }

  private ServerCounts countHere(long[] words) {
    return new ServerCounts(Map.of(self, counter.counts().counts(words)));
  }

  private Names names(long[] words) {
    var names = new HashMap<Long, String>();
    for (long word : words) {
      String name = counter.counts().name(word);
      if (name != null) {
        names.put(word, name);
      }
    }
    return new Names(names);
  }
}
