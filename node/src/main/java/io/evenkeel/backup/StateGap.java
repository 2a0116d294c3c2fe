package io.evenkeel.backup;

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
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * A period in which changes of the global state were forgotten before they were shipped, or dated
 * too late. It is stored among the changes, as one at its end.
 *
 * @param paths those of the templates and pipelines at its end, which tell of forgotten deletions
 * @param late whether they were only dated too late, and so may have changed nothing
 */
record StateGap(long fromMillis, long untilMillis, List<String> paths, boolean late) {
  private static final String KEY = "gap";

  /** Those to store in a log that reaches that time. */
  static Stream<Revision> after(long shippedMillis, Timeline timeline) {
    return Stream.of(
            between(shippedMillis, timeline.stateHorizonMillis(), false, timeline),
            between(shippedMillis, timeline.lateStateMillis(), true, timeline))
        .filter(gap -> gap.millis() > shippedMillis);
  }

  private static Revision between(
      long shippedMillis, long untilMillis, boolean late, Timeline timeline) {
    ObjectNode text = StrictJson.newObject().put("from", shippedMillis).put("late", late);
    timeline.pathsAt(untilMillis).forEach(text.putArray("paths")::add);
    return new Revision(KEY, Long.MAX_VALUE, untilMillis, text.toString());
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
            text.path("paths").valueStream().map(JsonNode::asText).toList(),
            text.path("late").asBoolean()));
  }

  /** {@code changed} says whether the state at its end is another than that at the moment. */
  void refuseIfCovers(long millis, BooleanSupplier changed) {
    if (fromMillis < millis && millis < untilMillis && (!late || changed.getAsBoolean())) {
      throw ApiException.badRequest(
          "too many changes were unshipped, or no server that saw one is left, so the global state is forgotten between %s and %s. Choose an earlier or a later moment, or leave out the global state"
              .formatted(Instant.ofEpochMilli(fromMillis), Instant.ofEpochMilli(untilMillis)));
    }
  }
}
