package io.evenkeel.query;

import io.evenkeel.query.explain.Explainer;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.render.HitFields;
import io.evenkeel.query.render.SourceFilter;
import io.evenkeel.schema.json.Options;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What few searches ask of each hit. It is all worked out on the router, from the hit's source.
 *
 * @param showsId false under {@code "stored_fields": "_none_"}
 * @param showsSource whether the source is shown if the search does not mention {@code _source}
 */
public record HitDetails(
    HitFields fields, @Nullable Explainer explainer, boolean showsId, boolean showsSource) {
  /** Returns null if the options ask for none. */
  static @Nullable HitDetails parse(ParseContext context, Options options, Node query) {
    boolean explains = options.flag("explain", false);
    if (!HitFields.areNamedIn(options) && !explains) {
      return null;
    }
    List<String> stored = options.texts("stored_fields");
    boolean bare = stored.contains("_none_");
    if (bare
        && (stored.size() > 1
            || options.has("fields")
            || (options.has("_source") && SourceFilter.parse(options.get("_source")).enabled()))) {
      throw options.error("[stored_fields] cannot be [_none_] beside other fields or [_source]");
    }
    return new HitDetails(
        HitFields.parse(context, options),
        explains ? context.explainer(query) : null,
        !bare,
        !options.has("stored_fields") || stored.contains("_source"));
  }
}
