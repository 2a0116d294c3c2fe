package io.evenkeel.query;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.query.aggs.Aggregations;
import io.evenkeel.query.aggs.Rendering;
import io.evenkeel.query.parse.Preliminaries;
import io.evenkeel.query.parse.SortField;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.render.Highlighter;
import io.evenkeel.query.render.SourceFilter;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import io.evenkeel.schema.json.StrictJson;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A parsed search. Each {@code write} method writes one field with its name, or nothing if the
 * search did not ask for it.
 *
 * @param plan its {@code topN} is {@code from + size}
 * @param timeout how long the client wants to wait for servers, if it said
 */
public record SearchRequest(
    Plan plan,
    int from,
    int size,
    SourceFilter source,
    Shown shown,
    List<SortField> sortFields,
    @Nullable Highlighter highlighter,
    Aggregations aggregations,
    @Nullable Duration timeout,
    @Nullable Extras extras,
    ScoreBasis basis) {
  /** Optional parts of a response: of all the hits, and of each. */
  public record Shown(
      boolean total,
      boolean maxScore,
      boolean score,
      boolean version,
      boolean seqNoAndTerm,
      @Nullable HitDetails details) {}

  /** Writes the hit's values for the first {@code count} sort fields. */
  public void writeSort(Hit hit, int count, JsonGenerator json) throws IOException {
    if (count <= 0) {
      return;
    }
    json.writeArrayFieldStart("sort");
    for (int i = 0; i < Math.min(count, sortFields.size()); i++) {
      writeValue(sortFields.get(i).writer().apply(hit.sort().get(i)), json);
    }
    json.writeEndArray();
  }

  static void writeValue(JsonNode value, JsonGenerator json) throws IOException {
    if (value.isTextual() || value.isNull()) {
      json.writeString(value.textValue());
    } else if (value.isIntegralNumber()) {
      json.writeNumber(value.longValue());
    } else if (value.isFloat()) {
      json.writeNumber(value.floatValue());
    } else {
      json.writeNumber(value.doubleValue());
    }
  }

  /** Whether the weights of its terms can change the answer. */
  public boolean needsStatistics() {
    return plan.scored() || extras != null;
  }

  /** Whether another search must run before this one can be planned. */
  public boolean awaitsPreliminary() {
    return extras != null && extras.preliminary() != null;
  }

  /** Whether that other search asks every server, whichever this one is limited to. */
  public boolean awaitsAllServers() {
    return extras != null && extras.preliminary() != null && extras.preliminary().everywhere();
  }

  /** What must hold in the view that answers it. */
  public List<Preliminaries.Premise> premises() {
    return extras == null ? List.of() : extras.premises();
  }

  /** Whether that other search is for the terms that its words stand for. */
  public boolean awaitsExpansions() {
    return extras != null && extras.preliminary() != null && extras.preliminary().expands();
  }

  /**
   * What to run now: this search, or else its preliminary, which still {@link #awaitsPreliminary}.
   */
  public SearchRequest nextToRun() {
    if (extras == null || extras.preliminary() == null) {
      return this;
    }
    Preliminaries.Wanted wanted = extras.preliminary();
    int hits = wanted.plan().topN();
    // A page that starts after the last hit has no listing to fetch.
    return new SearchRequest(
        wanted.plan(),
        wanted.fetches() ? 0 : hits,
        hits,
        SourceFilter.ALL,
        shown,
        List.of(),
        null,
        Aggregations.NONE,
        timeout,
        new Extras(
            extras.schema(),
            List.of(),
            null,
            Map.of(),
            List.of(),
            false,
            null,
            null,
            wanted,
            List.of()),
        basis);
  }

  /** The same search, but for one listing, whether or not that matches. */
  public SearchRequest finding(String id) {
    return new SearchRequest(
        Plan.of(Nodes.ids(List.of(id)), 1),
        0,
        1,
        source,
        shown,
        List.of(),
        null,
        Aggregations.NONE,
        timeout,
        extras,
        basis);
  }

  public SearchRequest withPlan(Plan other) {
    return new SearchRequest(
        other,
        from,
        size,
        source,
        shown,
        sortFields,
        highlighter,
        aggregations,
        timeout,
        extras,
        basis);
  }

  public SearchRequest withExtras(@Nullable Extras other) {
    return new SearchRequest(
        plan,
        from,
        size,
        source,
        shown,
        sortFields,
        highlighter,
        aggregations,
        timeout,
        other,
        basis);
  }

  /** The same page of another query's hits. */
  SearchRequest withQuery(Node query, @Nullable Node postFilter, ScoreBasis scoredBy) {
    return new SearchRequest(
        new Plan(
            query, postFilter, plan.sort(), plan.after(), plan.topN(), plan.scored(), plan.aggs()),
        from,
        size,
        source,
        shown,
        sortFields,
        highlighter,
        aggregations,
        timeout,
        extras,
        scoredBy);
  }

  /** The same search, showing the hits before its page too. */
  public SearchRequest fromTheTop() {
    return new SearchRequest(
        plan,
        0,
        size == 0 ? 0 : from + size,
        source,
        shown,
        sortFields,
        highlighter,
        aggregations,
        timeout,
        extras,
        basis);
  }

  /** The best score of all matches if it was sought apart from the hits, and otherwise NaN. */
  public float bestScore(Partial merged) {
    Integer hidden = extras == null ? null : extras.bestScore();
    return hidden != null
            && Rendering.hidden(merged.aggs(), hidden) instanceof AggPartial.TopHits best
        ? best.maxScore()
        : Float.NaN;
  }

  /** Whether showing a hit takes all of its source. */
  public boolean needsWholeListings() {
    return highlighter != null
        || shown.details() != null
        || (extras != null && !(extras.named().isEmpty() && extras.nestedHits().isEmpty()));
  }

  /** {@code source} is the listing's whole source. */
  public void writeHighlight(byte[] source, JsonGenerator json) throws IOException {
    Map<String, List<String>> fields =
        highlighter == null ? Map.of() : highlighter.highlight(source);
    if (fields.isEmpty()) {
      return;
    }
    json.writeObjectFieldStart("highlight");
    for (Map.Entry<String, List<String>> field : fields.entrySet()) {
      json.writeFieldName(field.getKey());
      json.writeArray(field.getValue().toArray(String[]::new), 0, field.getValue().size());
    }
    json.writeEndObject();
  }

  public void writeAggregations(
      Partial merged, boolean typedKeys, Rendering.Hits hits, JsonGenerator json)
      throws IOException {
    if (!aggregations.isEmpty()) {
      json.writeObjectFieldStart("aggregations");
      aggregations.write(merged.aggs(), new Rendering(merged.aggs(), typedKeys, hits), json);
      json.writeEndObject();
    }
  }

  /**
   * The hits that the aggregations will show. It writes them to nowhere, and so also refuses an
   * answer with too many buckets or bytes before any of it is sent. That can take seconds, so it
   * needs a virtual thread.
   */
  public List<Hit> previewAggregations(Partial merged, Runnable requireWanted) {
    List<Hit> shownHits = new ArrayList<>();
    if (extras != null && extras.needsPreview()) {
      try {
        // It is not closed, since that would write again after a refusal.
        JsonGenerator json = StrictJson.MAPPER.createGenerator(new Preview(requireWanted));
        json.writeStartObject();
        writeAggregations(
            merged,
            false,
            (number, found) -> shownHits.addAll(found.from(extras.topHits().get(number).from())),
            json);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    SearchParser.checkHitsShown(shownHits.size());
    return shownHits;
  }
}
