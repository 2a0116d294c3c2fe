package io.evenkeel.sim.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.sim.HashOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Scrolls, or points in time that are paged by {@code from}, under edits and faults. One client
 * writes one bulk at a time, with external versions. It notes each listing's history, so what a
 * scroll may and must show is known.
 */
final class ScrollRun extends SeededRun {
  static final String FINISHED = "scrolls finished";
  static final String EDITED = "hits that were edited since their scroll began";

  private static final int IDS = 150;
  private static final String DEFINITION =
      "{'mappings': {'properties': {'pay': {'type': 'long'}, 'open': {'type': 'boolean'}}}}";

  private static final String SEARCH =
      "'query': {'term': {'open': true}}, 'sort': [{'pay': 'desc'}]";

  private static final String PIT_SEARCH = SEARCH.replace("}]", "}, '_id']");

  /** A deleted listing is not open. */
  private record Version(boolean open, int pay) {}

  private final ApiClient client = new ApiClient(cluster);

  /** By id and then by version, all that have been sent. Version 0 is its absence. */
  private final List<List<Version>> sent = new ArrayList<>();

  private final int[] acknowledged = new int[IDS];
  private final boolean byFrom;
  private boolean writing;
  private int scrolling;

  ScrollRun(long seed, Consumer<String> trace) {
    this(seed, trace, false);
  }

  static ScrollRun ofPointsInTime(long seed, Consumer<String> trace) {
    return new ScrollRun(seed, trace, true);
  }

  private ScrollRun(long seed, Consumer<String> trace, boolean byFrom) {
    super(seed, trace, WholeNodes::new);
    this.byFrom = byFrom;
    HashOrder.follow(world);
    IntStream.range(0, IDS).forEach(_ -> sent.add(new ArrayList<>(List.of(new Version(false, 0)))));
  }

  @Override
  void play() {
    cluster.awaitRest(RECOVERY_LIMIT);
    operator.createIndex("jobs", DEFINITION.replace('\'', '"'), _ -> write(IDS));
    cluster.await(() -> !writing && operator.idle(), RECOVERY_LIMIT, () -> "no write");
    cluster.repeat(150, () -> loaded(() -> write(6)));
    cluster.repeat(1_000, () -> loaded(this::beginScroll));
    world.runFor(Duration.ofSeconds(2));
    sufferFaults();
    cluster.await(() -> scrolling == 0 && !writing, RECOVERY_LIMIT, () -> "a scroll never ends");
  }

  private void write(int count) {
    if (writing) {
      return;
    }
    writing = true;
    var bulk = new StringBuilder();
    int[] ids = random.ints(count, 0, IDS).distinct().toArray();
    for (int id : ids) {
      int kind = random.nextInt(12);
      var version = new Version(kind > 1, random.nextInt(40));
      bulk.append(
              "{'%s': {'_id': '%d', 'version_type': 'external_gte', 'version': %d}}\n"
                  .formatted(kind == 0 ? "delete" : "index", id, sent.get(id).size()))
          .append(
              kind == 0 ? "" : "{'open': %s, 'pay': %d}\n".formatted(version.open, version.pay));
      sent.get(id).add(version);
    }
    untilAnswered(
        "/jobs/_bulk",
        bulk.toString(),
        _ -> {
          IntStream.of(ids).forEach(id -> acknowledged[id] = newest(id));
          writing = false;
        });
  }

  private int newest(int id) {
    return sent.get(id).size() - 1;
  }

  private void untilAnswered(String url, String body, Consumer<JsonNode> answered) {
    untilAnswered(url, body, answered, null);
  }

  private void untilAnswered(
      String url, String body, Consumer<JsonNode> answered, @Nullable Runnable onConflict) {
    Runnable again =
        () ->
            world.after(
                Duration.ofMillis(200), () -> untilAnswered(url, body, answered, onConflict));
    client.send(
        SnapshotRun.call("POST", url, body),
        answer -> {
          if (answer.status() == 409 && onConflict != null) {
            onConflict.run();
            return;
          }
          Violation.unless(
              answer.status() == 200 || answer.status() == 429 || answer.status() >= 500,
              () -> url + " got " + answer);
          if (answer.json().findValue("error") == null) {
            answered.accept(answer.json());
          } else {
            again.run();
          }
        },
        again);
  }

  private void beginScroll() {
    if (scrolling < 6) {
      scrolling++;
      var scroll = new Scroll();
      if (byFrom) {
        scroll.open();
      } else {
        scroll.begin();
      }
    }
  }

  private final class Scroll {
    private final int size = pick(3, 7, 20);
    private final double pauseMillis = pick(20, 300, 1_500);
    private final int[] oldestAtStart = acknowledged.clone();
    private final Set<Integer> shown = new HashSet<>();
    private int[] newestAtStart = {};
    private int[] oldestNow = oldestAtStart;
    private int lastPay = Integer.MAX_VALUE;
    private int total;
    private String cursor = "";

    void open() {
      untilAnswered(
          "/jobs/_search/point_in_time?keep_alive=1m",
          "",
          opened -> {
            newestAtStart = IntStream.range(0, IDS).map(ScrollRun.this::newest).toArray();
            readFrom(opened.get("pit_id"), 0);
          });
    }

    private void readFrom(JsonNode pit, int from) {
      oldestNow = acknowledged.clone();
      untilAnswered(
          "/_search?version=true",
          "{'pit': {'id': %s}, 'from': %d, 'size': %d, %s}".formatted(pit, from, size, PIT_SEARCH),
          page -> {
            int counted = page.at("/hits/total/value").asInt();
            Violation.unless(from == 0 || counted == total, () -> total + " became " + counted);
            total = counted;
            page.at("/hits/hits").forEach(this::check);
            if (from + size < total) {
              Violation.unless(page.at("/hits/hits").size() == size, () -> "short: " + page);
              pause(() -> readFrom(pit, from + size));
            } else {
              finish();
            }
          },
          () -> {
            Violation.unless(
                from > 0 && IntStream.range(0, IDS).anyMatch(id -> mayHaveLeft(id, from + size)),
                () -> "a page from " + from + " is refused, though no listing has left");
            readAfter(pit);
          });
    }

    /** Whether it may have stood before that position at the start, and has stopped matching. */
    private boolean mayHaveLeft(int id, int position) {
      List<Version> history = sent.get(id);
      for (int version = oldestAtStart[id]; version <= newestAtStart[id]; version++) {
        Version then = history.get(version);
        if (then.open
            && !history.stream().skip(version).allMatch(Version::open)
            && IntStream.range(0, IDS).filter(other -> isAhead(other, then.pay)).count()
                < position) {
          return true;
        }
      }
      return false;
    }

    /** Whether it surely matched at the start with a higher pay. */
    private boolean isAhead(int id, int pay) {
      return sent.get(id).subList(oldestAtStart[id], newestAtStart[id] + 1).stream()
          .allMatch(each -> each.open && each.pay > pay);
    }

    /** Goes on as a 409 advises. The total may have been one without gaps. */
    private void readAfter(JsonNode pit) {
      oldestNow = acknowledged.clone();
      total = IDS;
      untilAnswered(
          "/_search?version=true",
          "{'pit': {'id': %s}, 'from': 0, 'search_after': %s, 'size': %d, %s}"
              .formatted(pit, cursor, size, PIT_SEARCH),
          page -> {
            page.at("/hits/hits").forEach(this::check);
            if (page.at("/hits/hits").size() == size) {
              pause(() -> readAfter(pit));
            } else {
              finish();
            }
          });
    }

    private void pause(Runnable then) {
      world.after(
          Duration.ofMillis((long) (random.nextExponential() * (loading ? pauseMillis : 1))), then);
    }

    void begin() {
      untilAnswered(
          "/jobs/_search?scroll=1m&version=true",
          "{'size': %d, %s}".formatted(size, SEARCH),
          page -> {
            newestAtStart = IntStream.range(0, IDS).map(ScrollRun.this::newest).toArray();
            total = page.at("/hits/total/value").asInt();
            read(page);
          });
    }

    private void read(JsonNode page) {
      JsonNode hits = page.at("/hits/hits");
      hits.forEach(this::check);
      if (hits.size() < size) {
        finish();
        return;
      }
      pause(
          () -> {
            oldestNow = acknowledged.clone();
            untilAnswered(
                "/_search/scroll",
                "{'scroll_id': %s}".formatted(page.get("_scroll_id")),
                this::read);
          });
    }

    private void check(JsonNode hit) {
      int id = hit.path("_id").asInt();
      int version = hit.path("_version").asInt();
      int place = hit.at("/sort/0").asInt();
      List<Version> history = sent.get(id);
      Violation.unless(shown.add(id), () -> "twice: " + hit);
      Violation.unless(shown.size() <= total, () -> "past the total: " + hit);
      Violation.unless(version >= oldestNow[id], () -> "outdated: " + hit);
      Violation.unless(
          history.get(version).equals(new Version(true, hit.at("/_source/pay").asInt())),
          () -> "no match: " + hit);
      Violation.unless(
          place <= lastPay
              && history
                  .subList(oldestAtStart[id], newestAtStart[id] + 1)
                  .contains(new Version(true, place)),
          () -> "not where it stood at the start: " + hit);
      lastPay = place;
      cursor = hit.path("sort").toString();
      tally.add(EDITED, version > newestAtStart[id] ? 1 : 0);
    }

    private void finish() {
      for (int id = 0; id < IDS; id++) {
        int each = id;
        boolean matchedThroughout =
            sent.get(id).stream().skip(oldestAtStart[id]).allMatch(Version::open);
        Violation.unless(!matchedThroughout || shown.contains(id), () -> "never shown: " + each);
      }
      tally.count(FINISHED);
      scrolling--;
    }
  }
}
