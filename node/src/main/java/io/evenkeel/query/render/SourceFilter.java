package io.evenkeel.query.render;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.Glob;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.store.Excerpt;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which parts of a listing's source are shown. No includes means everything. */
public record SourceFilter(boolean enabled, List<Glob> includes, List<Glob> excludes)
    implements Excerpt {
  public static final SourceFilter ALL = new SourceFilter(true, List.of(), List.of());
  public static final SourceFilter NONE = new SourceFilter(false, List.of(), List.of());

  /** The URL parameters that {@link #fromParameters} reads. */
  public static final Set<String> PARAMETERS =
      Set.of("_source", "_source_includes", "_source_excludes");

  private static final int MAX_PATTERNS = 1024;

  public SourceFilter {
    if (includes.size() + excludes.size() > MAX_PATTERNS) {
      throw ApiException.badRequest("[_source] is limited to " + MAX_PATTERNS + " patterns");
    }
  }

  /** Reads a body's {@code _source}: a boolean, names, or includes and excludes. */
  public static SourceFilter parse(@Nullable JsonNode json) {
    if (json == null || json.isBoolean()) {
      return json == null || json.booleanValue() ? ALL : NONE;
    }
    var options =
        ParseContext.options(
            json.isObject() ? json : StrictJson.newObject().set("includes", json), "_source");
    var filter =
        new SourceFilter(
            true,
            globs(options.texts(options.has("include") ? "include" : "includes")),
            globs(options.texts(options.has("exclude") ? "exclude" : "excludes")));
    options.finish();
    return filter;
  }

  public static SourceFilter fromParameters(Map<String, String> parameters) {
    String source = parameters.getOrDefault("_source", "true");
    boolean flag = source.equals("true") || source.equals("false");
    return new SourceFilter(
        !source.equals("false"),
        globs(parameters.getOrDefault("_source_includes", flag ? "" : source)),
        globs(parameters.getOrDefault("_source_excludes", "")));
  }

  private static List<Glob> globs(String commaSeparated) {
    return commaSeparated.isEmpty() ? List.of() : globs(List.of(commaSeparated.split(",", -1)));
  }

  private static List<Glob> globs(List<String> patterns) {
    var globs = new Glob[patterns.size()];
    Arrays.setAll(globs, i -> new Glob(patterns.get(i)));
    return List.of(globs);
  }

  /** This one, also leaving out what the mapping's {@code _source.excludes} does. */
  public SourceFilter under(Schema schema) {
    List<Glob> more = schema.unshown();
    return more.isEmpty() || !enabled
        ? this
        : new SourceFilter(
            true, includes, Stream.concat(excludes.stream(), more.stream()).toList());
  }

  /** The JSON to show of a stored source. Values that are kept are copied byte for byte. */
  @Override
  public byte[] apply(byte[] source) {
    if (!enabled) {
      return new byte[] {'{', '}'};
    } else if (includes.isEmpty() && excludes.isEmpty()) {
      return source;
    }
    return SourceCopy.filtered(includes, excludes, source);
  }
}
