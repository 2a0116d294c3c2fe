package io.evenkeel.query.render;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.query.plan.Node;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.Mapped;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.Glob;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.uhighlight.Passage;
import org.apache.lucene.search.uhighlight.PassageFormatter;
import org.apache.lucene.search.uhighlight.UnifiedHighlighter;
import org.apache.lucene.search.uhighlight.WholeBreakIterator;
import org.jspecify.annotations.Nullable;

/** Marks a query's words in a hit's fields, as OpenSearch's unified highlighter does. */
public final class Highlighter {
  private static final int MAX_FIELDS = 100;

  private record Target(Analyzer analyzer, Query query, Fragments fragments) {}

  private final Schema schema;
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
  }

  private void add(Glob glob, Fragments fragments, Node query) {
    for (Mapped.Leaf field : schema.leaves()) {
      Analyzer analyzer = glob.matches(field.path()) ? analyzerOf(field.type()) : null;
      if (analyzer != null) {
        var leaves = new BooleanQuery.Builder();
        HighlightedLeaves.of(query, fragments.requireFieldMatch() ? field.path() : null)
            .forEach(leaf -> leaves.add(leaf, BooleanClause.Occur.SHOULD));
        targets.put(field.path(), new Target(analyzer, leaves.build(), fragments));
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
    Map<String, List<String>> strings = schema.strings(source);
    Map<String, List<String>> result = new LinkedHashMap<>();
    for (Map.Entry<String, Target> entry : targets.entrySet()) {
      List<String> values = strings.getOrDefault(entry.getKey(), List.of());
      List<Passage> matches = new ArrayList<>();
      for (String value : values) {
        matches.add(matches(entry.getKey(), entry.getValue(), value));
      }
      List<String> fragments = entry.getValue().fragments().cut(values, matches);
      if (!fragments.isEmpty()) {
        result.put(entry.getKey(), fragments);
      }
    }
    return result;
  }

  /** All the matches in one value, as one passage. */
  private static Passage matches(String field, Target target, String value) throws IOException {
    var highlighter =
        UnifiedHighlighter.builderWithoutSearcher(target.analyzer())
            .withBreakIterator(WholeBreakIterator::new)
            .withFieldMatcher(_ -> true)
            .withWeightMatches(false)
            .withMaxLength(1_000_000)
            .withMaxNoHighlightPassages(0)
            .withFormatter(new OnlyPassage())
            .build();
    Object found = highlighter.highlightWithoutSearcher(field, target.query(), value, 1);
    return found instanceof Passage passage ? passage : new Passage();
  }

  private static final class OnlyPassage extends PassageFormatter {
    @Override
    public Object format(Passage[] passages, String content) {
      return passages[0];
    }
  }
}
