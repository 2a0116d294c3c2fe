package io.evenkeel.query.render;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.query.plan.Node;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.LuceneLayout;
import io.evenkeel.schema.Mapped;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.analysis.Budget;
import io.evenkeel.schema.analysis.TextReader;
import io.evenkeel.schema.json.Glob;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.apache.lucene.analysis.Analyzer;
import org.jspecify.annotations.Nullable;

/** Marks a query's words in a hit's fields, as OpenSearch's unified highlighter does. */
public final class Highlighter {
  private static final int MOST_CHARACTERS = 8 << 20;
  private static final int MAX_FIELDS = 100;

  private record Target(Analyzer analyzer, int gap, Sought sought, Fragments fragments) {}

  private final Schema schema;
  private final Map<@Nullable String, Sought> soughtByField = new HashMap<>();

  /** Keeps only what gives values to the targets, which is quicker than to parse the rest. */
  private final List<Glob> sources;

  private final Map<String, Target> targets = new LinkedHashMap<>();

  /** Reads the {@code highlight} of a search whose query is {@code query}. */
  public Highlighter(Schema schema, JsonNode json, Node query) {
    this.schema = schema;
    var options = ParseContext.options(json, "highlight");
    List<JsonNode> entries = options.list("fields");
    ObjectNode shared = json.deepCopy();
    shared.remove("fields");
    Fragments.parse(ParseContext.options(shared, "highlight")); // Checked even with no fields.
    for (JsonNode entry : entries) {
      var fields = ParseContext.options(entry, "fields");
      for (String pattern : fields.remaining()) {
        fields.object(pattern);
        ObjectNode own = shared.deepCopy();
        entry.get(pattern).properties().forEach(e -> own.set(e.getKey(), e.getValue()));
        add(new Glob(pattern), Fragments.parse(ParseContext.options(own, "highlight")), query);
      }
    }
    sources =
        schema.leaves().stream()
            .filter(this::feedsATarget)
            .map(field -> new Glob(field.path(), true))
            .toList();
  }

  private boolean holdsATarget(Mapped.Leaf field) {
    return targets.containsKey(field.path())
        || field.subFields().stream().anyMatch(this::holdsATarget);
  }

  private boolean feedsATarget(Mapped.Leaf field) {
    return holdsATarget(field)
        || field.copyTo().stream()
            .map(schema::field)
            .filter(Objects::nonNull)
            .anyMatch(this::holdsATarget);
  }

  private void add(Glob glob, Fragments fragments, Node query) {
    for (Mapped.Leaf field : schema.leaves()) {
      Analyzer analyzer = glob.matches(field.path()) ? analyzerOf(field.type()) : null;
      if (analyzer != null) {
        Sought sought =
            soughtByField.computeIfAbsent(
                fragments.requireFieldMatch() ? field.path() : null,
                path -> new Sought(query, path));
        boolean whole = field.type() instanceof FieldType.Keyword;
        int gap =
            field.type() instanceof FieldType.Text text
                ? text.gap()
                : LuceneLayout.GAP_BETWEEN_VALUES;
        targets.put(
            field.path(), new Target(analyzer, gap, sought, whole ? fragments.uncut() : fragments));
      }
      if (targets.size() > MAX_FIELDS) {
        throw ApiException.badRequest("[highlight] is limited to " + MAX_FIELDS + " fields");
      }
    }
  }

  private @Nullable Analyzer analyzerOf(FieldType type) {
    return switch (type) {
      case FieldType.Text text -> text.analyzer();
      case FieldType.Keyword keyword ->
          Objects.requireNonNullElse(keyword.normalizer(), schema.analyzers().analyzer("keyword"));
      default -> null;
    };
  }

  /** The fragments of each field that has any. */
  public Map<String, List<String>> highlight(byte[] source) throws IOException {
    Map<String, List<String>> strings =
        schema.sources().strings(SourceCopy.only(sources, source), targets::containsKey);
    var characters = new AtomicLong();
    LongConsumer room =
        more -> {
          if (characters.addAndGet(more) > MOST_CHARACTERS) {
            throw ApiException.badRequest(
                "[highlight] is limited to "
                    + MOST_CHARACTERS
                    + " characters for one hit; ask for fewer fragments");
          }
        };
    Map<String, List<String>> result = new LinkedHashMap<>();
    for (Map.Entry<String, Target> entry : targets.entrySet()) {
      List<String> values = strings.getOrDefault(entry.getKey(), List.of());
      Target target = entry.getValue();
      List<String> fragments = target.fragments().cut(values, marks(target, values), room);

      if (!fragments.isEmpty()) {
        result.put(entry.getKey(), fragments);
      }
    }
    return result;
  }

  /**
   * Values that are past the budget have none. They were stored unread, or by an earlier release.
   */
  private static List<HighlightSpans.Mark> marks(Target target, List<String> values) {
    try {
      return Budget.run(
          Budget.For.LISTING,
          () -> {
            try {
              return HighlightSpans.in(
                  values, TextReader.of(target.analyzer()), target.gap(), target.sought());
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    } catch (Budget.Exceeded _) {
      return List.of();
    }
  }
}
