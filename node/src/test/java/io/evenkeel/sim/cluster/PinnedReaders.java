package io.evenkeel.sim.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.sim.cluster.RaceHistory.Look;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a scroll and a point in time open on the contested ids, and reads a page when told to. The
 * histories get each hit. {@link ScrollRun} checks the order of hits, which this leaves out.
 */
final class PinnedReaders {
  static final String SCROLLED = "pages of scrolls";
  static final String PINNED = "searches of points in time";

  private static final int PAGE = 3;
  private static final String SEARCH =
      "'query': {'term': {'kind': 'contested'}}, 'sort': [{'number': 'desc'}], 'version': true,"
          + " 'seq_no_primary_term': true";

  private final SimCluster cluster;
  private final ApiClient client;
  private final Tally tally;
  private final ApiIndex index;

  /** The ids that always exist, and so are in every view. */
  private final List<String> lasting;

  private final Set<String> scrolled = new HashSet<>();
  private @Nullable JsonNode scroll;
  private @Nullable JsonNode pointInTime;
  private boolean scrolling;
  private boolean opening;

  PinnedReaders(
      SimCluster cluster,
      ApiClient client,
      Tally tally,
      ApiIndex index,
      List<RaceHistory> lasting) {
    this.cluster = cluster;
    this.client = client;
    this.tally = tally;
    this.index = index;
    this.lasting = lasting.stream().map(id -> id.id).toList();
  }

  /** A page that fails ends its scroll. */
  void scroll() {
    if (scrolling) {
      return;
    }
    scrolling = true;
    JsonNode id = scroll;
    scroll = null;
    if (id == null) {
      scrolled.clear();
    }
    send(
        id == null ? "/" + index.name + "/_search?scroll=10s" : "/_search/scroll?scroll=10s",
        id == null ? "{'size': %d, %s}".formatted(PAGE, SEARCH) : "{'scroll_id': %s}".formatted(id),
        (page, look) -> {
          if (take(page, look, scrolled) == PAGE) {
            scroll = page.required("_scroll_id");
          } else {
            requireLasting(scrolled, page, look);
          }
          tally.count(SCROLLED);
        },
        () -> scrolling = false);
  }

  void searchPointInTime() {
    if (pointInTime != null) {
      send(
          "/_search",
          "{'pit': {'id': %s}, 'size': 50, %s}".formatted(pointInTime, SEARCH),
          (page, look) -> {
            var shown = new HashSet<String>();
            take(page, look, shown);
            requireLasting(shown, page, look);
            tally.count(PINNED);
          },
          () -> {});
    }
  }

  /** Opens a new point in time, in place of the last. */
  void pin() {
    if (!opening) {
      opening = true;
      send(
          "/" + index.name + "/_search/point_in_time?keep_alive=10s",
          "",
          (opened, _) -> pointInTime = opened.required("pit_id"),
          () -> opening = false);
    }
  }

  private int take(JsonNode page, Look look, Set<String> shown) {
    JsonNode hits = page.requiredAt("/hits/hits");
    for (JsonNode hit : hits) {
      String id = hit.required("_id").asText();
      Violation.unless(shown.add(id), () -> id + " is shown twice: " + look);
      index.byId.get(id).shown(hit, look);
    }
    return hits.size();
  }

  private void requireLasting(Set<String> shown, JsonNode page, Look look) {
    Violation.unless(
        shown.containsAll(lasting), () -> look + " ends with only " + shown + ": " + page);
  }

  /** A view that has ended gives a 404. */
  private void send(String url, String body, BiConsumer<JsonNode, Look> answered, Runnable ended) {
    long fromNanos = cluster.world.nowNanos();
    client.send(
        SnapshotRun.call("POST", url, body),
        answer -> {
          Violation.unless(
              List.of(200, 404, 429, 503, 504).contains(answer.status()),
              () -> url + " got " + answer);
          if (answer.status() == 200 && answer.json().at("/_shards/failures").isEmpty()) {
            String what = body.contains("'pit'") ? "a point in time" : url;
            answered.accept(
                answer.json(), new Look(what, true, fromNanos, cluster.world.nowNanos()));
          }
          ended.run();
        },
        ended);
  }
}
