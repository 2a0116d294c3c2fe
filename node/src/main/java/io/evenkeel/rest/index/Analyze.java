package io.evenkeel.rest.index;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.http.RestRequest;
import io.evenkeel.http.RestResponse;
import io.evenkeel.http.Role;
import io.evenkeel.http.Route;
import io.evenkeel.rest.Invalid;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.Mapped;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.analysis.Analyzers;
import io.evenkeel.schema.analysis.Budget;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.schema.json.Surrogates;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionLengthAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;

/** {@code _analyze}: the tokens that an analyzer makes of a text. */
public final class Analyze {
  private static final Set<String> FIELDS =
      Set.of("text", "analyzer", "normalizer", "field", "tokenizer", "filter", "char_filter");
  private static final String INLINE = "_inline";
  private static final int MAX_BODY_BYTES = 256 * 1024;
  private static final int MAX_TOKENS = 10_000;
  private static final int POSITIONS_BETWEEN_TEXTS = 100;

  /** A request may take as much memory as a definition, however short it is. */
  private static final Semaphore TURNS = new Semaphore(2, true);

  private final Indexes indexes;

  public Analyze(Indexes indexes) {
    this.indexes = indexes;
  }

  public List<Route> routes() {
    return List.of(
        Route.blocking("analyze", Role.READ, this::analyze)
            .on("GET POST", "/_analyze", "/{index}/_analyze")
            .body(MAX_BODY_BYTES));
  }

  private RestResponse analyze(RestRequest request) {
    ObjectNode body = request.requiredJson();
    Invalid.refuseUnknownFields("[analyze_request]", body, FIELDS);
    List<JsonNode> texts = each(body.path("text")).toList();
    if (texts.isEmpty() || !texts.stream().allMatch(JsonNode::isTextual)) {
      throw Invalid.request("text is missing, or is not a string or an array of strings");
    }
    String index = request.params().get("index");
    if (index != null) {
      indexes.catchUp();
    }
    Schema schema = index == null ? Indexes.NO_SCHEMA : indexes.named(index).join().schema();
    TURNS.acquireUninterruptibly();
    try {
      Analyzer analyzer = analyzer(body, schema);
      ArrayNode tokens = Budget.run(Budget.For.QUERY, () -> tokens(analyzer, texts));
      return RestResponse.ok(Json.object().set("tokens", tokens));
    } finally {
      TURNS.release();
    }
  }

  private static Analyzer analyzer(ObjectNode body, Schema schema) {
    Analyzers known = schema.analyzers();
    boolean inline = body.has("tokenizer") || body.has("filter") || body.has("char_filter");
    if (inline && (body.has("analyzer") || body.has("normalizer") || body.has("field"))) {
      throw Invalid.request(
          "cannot define extra components on a named analyzer, normalizer or field");
    }
    if (inline) {
      WordLists.dropComments(body);
      return inline(body, schema);
    }
    if (body.has("analyzer")) {
      return known.analyzer(body.get("analyzer").asText());
    }
    if (body.has("normalizer")) {
      return known.normalizer(body.get("normalizer").asText());
    }
    Mapped.Leaf field = schema.field(body.path("field").asText());
    if (field == null) {
      return known.definedOr("default", known.analyzer("standard"));
    }
    return switch (field.type()) {
      case FieldType.Text text -> text.analyzer();
      case FieldType.Keyword keyword ->
          Objects.requireNonNullElse(keyword.normalizer(), known.analyzer("keyword"));
      default ->
          throw ApiException.badRequest(
              "Can't process field ["
                  + field.path()
                  + "], Analysis requests are only supported on tokenized fields");
    };
  }

  /** Adds the request's parts to a copy of the index's settings, where they can name its own. */
  private static Analyzer inline(ObjectNode body, Schema schema) {
    ObjectNode analysis =
        schema.settings().get("analysis") instanceof ObjectNode own ? own : Json.object();
    ObjectNode chain = analysis.withObjectProperty("analyzer").putObject(INLINE);
    chain.put(
        "tokenizer",
        body.has("tokenizer") ? nameOf(body.get("tokenizer"), "tokenizer", analysis) : "keyword");
    for (String kind : List.of("char_filter", "filter")) {
      ArrayNode names = chain.putArray(kind);
      each(body.path(kind)).forEach(part -> names.add(nameOf(part, kind, analysis)));
    }
    return Analyzers.only(analysis, INLINE);
  }

  private static String nameOf(JsonNode part, String kind, ObjectNode analysis) {
    if (!part.isObject()) {
      return part.asText();
    }
    ObjectNode defined = analysis.withObjectProperty(kind);
    String name = INLINE + defined.size();
    defined.set(name, part);
    return name;
  }

  private static Stream<JsonNode> each(JsonNode oneOrMany) {
    return oneOrMany.isMissingNode() ? Stream.empty() : StrictJson.oneOrMany(oneOrMany).stream();
  }

  private static ArrayNode tokens(Analyzer analyzer, List<JsonNode> texts) {
    ArrayNode tokens = Json.MAPPER.createArrayNode();
    int position = -1;
    int offset = 0;
    for (JsonNode text : texts) {
      try (TokenStream stream = analyzer.tokenStream("", Surrogates.mended(text.asText()))) {
        var step = stream.addAttribute(PositionIncrementAttribute.class);
        stream.reset();
        while (stream.incrementToken()) {
          if (tokens.size() == MAX_TOKENS) {
            throw ApiException.badRequest("_analyze produces at most " + MAX_TOKENS + " tokens");
          }
          Budget.current().make(stream.addAttribute(CharTermAttribute.class).length());
          position += step.getPositionIncrement();
          tokens.add(token(stream, offset, position));
        }
        stream.end();
        position += step.getPositionIncrement() + POSITIONS_BETWEEN_TEXTS;
        offset += stream.addAttribute(OffsetAttribute.class).endOffset() + 1;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return tokens;
  }

  private static ObjectNode token(TokenStream stream, int offset, int position) {
    OffsetAttribute offsets = stream.addAttribute(OffsetAttribute.class);
    ObjectNode token =
        Json.object()
            .put("token", stream.addAttribute(CharTermAttribute.class).toString())
            .put("start_offset", offset + offsets.startOffset())
            .put("end_offset", offset + offsets.endOffset())
            .put("type", stream.addAttribute(TypeAttribute.class).type())
            .put("position", position);
    int length = stream.addAttribute(PositionLengthAttribute.class).getPositionLength();
    return length > 1 ? token.put("positionLength", length) : token;
  }
}
