package io.evenkeel.placement;

import com.carrotsearch.hppc.IntObjectHashMap;
import java.time.Duration;
import java.util.Arrays;
import java.util.OptionalLong;

/**
 * One leader's picture of its neighbours' loads, and the rule that chooses among them: take the
 * candidate whose largest load over the listing's steered words is smallest. A tie goes to the one
 * with the least smooth load, which weighs the listing's other words too.
 *
 * <p>The methods are synchronized. A caller that turns words into slots holds the lock from {@link
 * #words} to the use of those slots, because the list can change.
 */
public final class Loads {
  /** How sharply the smooth form of the worst load favours the worst word. */
  private static final double SHARPNESS = 30;

  /** A load this far below the worst adds under 1% as much to the smooth form. */
  private static final float NEGLIGIBLE_BELOW = 0.16f;

  /** The groups that a server is in. Each may be correcting the same excess with a move. */
  private static final int MOVE_WEIGHT = 12;

  private static final long PRESSED_NANOS = Duration.ofSeconds(3).toNanos();

  private final Rule rule;
  private final IntObjectHashMap<View> views = new IntObjectHashMap<>();
  private final Bursts bursts = new Bursts();
  private int reportsSinceFade;
  private Means means = Means.NONE;

  // The means are a census old, which in a bulk load is far too low: every common word would look
  // overloaded and hide the rare ones. They are scaled by how the neighbours have grown since.
  private float growth = 1;

  private OptionalLong pressedAtNanos = OptionalLong.empty();

  public Loads(Rule rule) {
    this.rule = rule;
  }

  public synchronized SteeredWords words() {
    return means.words();
  }

  /** Notes that the census whose means come next is being taken now. */
  public synchronized void censusTaken() {
    for (var view : views.values()) {
      view.value.atCensus = view.value.reported;
    }
  }

  /** Takes new means, and the list that goes with them. */
  public synchronized void steer(Means next) {
    if (next.words().id() != words().id()) {
      int[] oldSlots = next.words().slotsIn(words());
      bursts.relist(oldSlots);
      for (int server : views.keys().toArray()) {
        views.put(server, views.get(server).relisted(next, oldSlots));
      }
    }
    means = next;
    for (var view : views.values()) {
      view.value.atMeans = view.value.atCensus;
    }
    measureGrowth();
  }

  /** Takes a server's counts, by slot of the current list. The array must not change later. */
  public synchronized void report(int server, int[] counts) {
    view(server).report(counts);
    if (++reportsSinceFade >= views.size()) {
      reportsSinceFade = 0;
      bursts.fade();
    }
    measureGrowth();
  }

  /** Forgets a server. Until it reports it is taken to be at the mean, and is left out of moves. */
  public synchronized void forget(int server) {
    views.remove(server);
    measureGrowth();
  }

  /** Chooses the server for a listing, and counts the choice. */
  public synchronized int place(int[] candidates, int[] slots) {
    int best = choose(candidates, slots);
    chosen(best, candidates, slots);
    return best;
  }

  void chosen(int best, int[] candidates, int[] slots) {
    int others = rule.herdingWeight() / candidates.length;
    for (int candidate : candidates) {
      int inBurst = candidate == best ? rule.herdingWeight() - others : -others;
      int alone = Math.clamp(inBurst, 0, 1);
      View view = view(candidate);
      for (int slot : slots) {
        view.add(slot, bursts.isBursting(slot) ? inBurst : alone);
      }
    }
    bursts.note(slots);
  }

  int choose(int[] candidates, int[] slots) {
    float[] worst = new float[candidates.length];
    int best = 0;
    for (int i = 0; i < candidates.length; i++) {
      worst[i] = worstLoad(view(candidates[i]).estimate, slots);
      best = worst[i] < worst[best] ? i : best;
    }
    int first = best;
    double least = Double.NaN;
    for (int i = 0; i < candidates.length; i++) {
      if (i != first && worst[i] - worst[first] <= means.tie) {
        least = Double.isNaN(least) ? smoothLoad(candidates[first], slots, worst[first]) : least;
        double smooth = smoothLoad(candidates[i], slots, worst[first]);
        best = smooth < least ? i : best;
        least = Math.min(least, smooth);
      }
    }
    return candidates[best];
  }

  private double smoothLoad(int server, int[] slots, float worst) {
    int[] counts = view(server).estimate;
    double sum = 0;
    for (int slot : slots) {
      if (load(counts[slot], slot) > worst - NEGLIGIBLE_BELOW) {
        sum += cost(counts[slot], slot);
      }
    }
    return sum;
  }

  private float worstLoad(int[] counts, int[] slots) {
    float worst = Float.NEGATIVE_INFINITY;
    for (int slot : slots) {
      worst = Math.max(worst, load(counts[slot], slot));
    }
    return worst;
  }

  float load(int count, int slot) {
    return (count - growth * means.level[slot]) * means.step[slot];
  }

  /** What a listing adds to the smooth worst load by being the word's {@code count}-th. */
  double cost(int count, int slot) {
    return Math.exp(SHARPNESS * load(count, slot)) * means.step[slot];
  }

  /** Counts a planned move, weighted because every leader that sees the excess is acting on it. */
  void moved(View source, View target, int[] slots) {
    for (int slot : slots) {
      boolean shared = bursts.isBursting(slot) || load(source.atLeast(slot), slot) > hot(slot);
      int weight = shared ? MOVE_WEIGHT : 1;
      source.add(slot, -weight);
      target.add(slot, weight);
    }
    bursts.note(slots);
  }

  synchronized float meanTotal() {
    return means.mean[SteeredWords.TOTAL];
  }

  int[] suspects(int server) {
    return view(server).suspects(means);
  }

  /** False if none of these words is hot on the server. It is far cheaper than finding slots. */
  boolean maySuspectAny(int server, long[] words) {
    return view(server).maySuspectAny(means, words);
  }

  float hot(int slot) {
    return means.hot[slot];
  }

  Means means() {
    return means;
  }

  /** The servers whose counts are known. */
  int[] reporters() {
    return Arrays.stream(views.keys().toArray()).filter(each -> views.get(each).known).toArray();
  }

  /** Notes that a write has met a word's limit. */
  void pressed(long nowNanos) {
    pressedAtNanos = OptionalLong.of(nowNanos);
  }

  /** Whether writes may be waiting for moves. */
  synchronized boolean isPressed(long nowNanos) {
    return pressedAtNanos.isPresent() && nowNanos - pressedAtNanos.getAsLong() < PRESSED_NANOS;
  }

  float mean(int slot) {
    return growth * means.mean[slot];
  }

  /** The neighbours' total now over their total at the census. */
  float growth() {
    return growth;
  }

  View view(int server) {
    View view = views.get(server);
    if (view == null) {
      view = new View(means);
      views.put(server, view);
    }
    return view;
  }

  private void measureGrowth() {
    long now = Means.FLOOR;
    long then = Means.FLOOR;
    for (var view : views.values()) {
      if (view.value.known) {
        now += view.value.total();
        then += view.value.atMeans[SteeredWords.TOTAL];
      }
    }
    growth = (float) now / then;
  }
}
