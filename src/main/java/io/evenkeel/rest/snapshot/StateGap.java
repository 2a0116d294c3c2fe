package io.evenkeel.rest.snapshot;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.snapshot.Timeline;
import io.evenkeel.snapshot.Timeline.Revision;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * A period in which changes of the global state were forgotten before they were shipped. It is
 * stored among the changes, as one at its end.
 *
 * @param paths those of the templates and pipelines at its end, which tell of forgotten deletions
 */
record StateGap(long fromMillis, long untilMillis, List<String> paths) {
  private static final String KEY = "gap";

  /** The one to store in a log that reaches that time, if there is one. */
  static Optional<Revision> after(long shippedMillis, Timeline timeline) {
    long untilMillis = timeline.stateHorizonMillis();
    if (untilMillis <= shippedMillis) {
      return Optional.empty();
    }
    ObjectNode text = StrictJson.newObject().put("from", shippedMillis);
    timeline.pathsAt(untilMillis).forEach(text.putArray("paths")::add);
    return Optional.of(new Revision(KEY, Long.MAX_VALUE, untilMillis, text.toString()));
  }

  static Optional<StateGap> in(Revision change) {
    if (!change.key().equals(KEY)) {
      return Optional.empty();
    }
    ObjectNode text = StrictJson.stored(requireNonNull(change.text()));
    return Optional.of(
        new StateGap(
            text.path("from").asLong(),
            change.millis(),
            text.path("paths").valueStream().map(JsonNode::asText).toList()));
  }

  void refuseIfCovers(long millis) {
    if (fromMillis < millis && millis < untilMillis) {
      throw ApiException.badRequest(
          "too many changes were unshipped, so the global state is forgotten between %s and %s. Choose an earlier or a later moment, or leave out the global state"
              .formatted(Instant.ofEpochMilli(fromMillis), Instant.ofEpochMilli(untilMillis)));
    }
  }
}
