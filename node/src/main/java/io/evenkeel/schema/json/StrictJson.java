package io.evenkeel.schema.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.util.JsonGeneratorDelegate;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BigIntegerNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.SmallMap;
import io.evenkeel.runtime.SpelledDecimals;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Parses UTF-8 JSON, refusing repeated keys, trailing text and deep nesting. */
public final class StrictJson {
  /** How deep objects and arrays may nest. */
  public static final int MAX_DEPTH = 100;

  private static final int MAX_TOKENS = 500_000;
  private static final int TREE_BYTES_PER_TOKEN = 48;

  /** Keeps decimals exactly as they were written. */
  public static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .disable(JsonFactory.Feature.CHARSET_DETECTION)
                  .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxNestingDepth(MAX_DEPTH)
                          .maxTokenCount(MAX_TOKENS)
                          .build())
                  .build())
          .enable(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  /**
   * A factory keeps thousands of the keys that its parsers have met, however long, and each parser
   * that meets a new one copies them all. So a factory is replaced once it has read this much.
   */
  private static final int BYTES_PER_FACTORY = 1 << 20;

  private static final AtomicLong BYTES_READ = new AtomicLong();
  private static volatile JsonFactory factory = MAPPER.getFactory().copy();

  /** Stored text is bounded by its length, and by the depth that Jackson writes. */
  private static final JsonFactory FOR_STORED =
      MAPPER
          .getFactory()
          .rebuild()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNameLength(Integer.MAX_VALUE)
                  .maxNumberLength(Integer.MAX_VALUE)
                  .build())
          .build();

  @FunctionalInterface
  private interface Source {
    JsonParser open() throws IOException;
  }

  private StrictJson() {}

  private static JsonParser parser(byte[] json, int from, int length) throws IOException {
    JsonFactory own = factory;
    if (BYTES_READ.addAndGet(length) > BYTES_PER_FACTORY) {
      BYTES_READ.set(0);
      factory = own.copy();
    }
    return own.createParser(json, from, length);
  }

  /** Parses one object. Anything else is a 400 of type {@code errorType}. */
  public static ObjectNode object(byte[] json, String errorType) {
    return object(json, 0, json.length, errorType);
  }

  /** The same for the bytes from one place up to another. */
  public static ObjectNode object(byte[] json, int from, int to, String errorType) {
    return read(() -> parser(json, from, to - from), false, errorType);
  }

  /**
   * Parses an object that the cluster has stored. Many requests may have added to it, so the limits
   * on one request do not apply. Of a repeated key, the last value counts.
   */
  public static ObjectNode stored(String json) {
    return read(() -> FOR_STORED.createParser(json), true, "json_parse_exception");
  }

  private static ObjectNode read(Source source, boolean repeats, String errorType) {
    String problem;
    try (JsonParser parser = source.open()) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw new JsonParseException(parser, "expected a JSON object");
      }
      ObjectNode object = readObject(parser, repeats);
      if (parser.nextToken() == null) {
        return object;
      }
      problem = "Trailing token (of type " + parser.currentToken() + ") found after value";
    } catch (JsonProcessingException e) {
      problem = e.getOriginalMessage();
    } catch (IOException | NumberFormatException e) {
      problem = e.getMessage();
    }
    throw new ApiException(400, errorType, "failed to parse: " + problem);
  }

  /** The mapper would make the same tree at twice the cost, but for the spelling of decimals. */
  private static ObjectNode readObject(JsonParser parser, boolean repeats) throws IOException {
    ObjectNode object = newObject();
    for (String key; (key = parser.nextFieldName()) != null; ) {
      if (object.replace(key, readValue(parser, parser.nextToken(), repeats)) != null && !repeats) {
        throw new JsonParseException(parser, "Duplicate field '" + key + "'");
      }
    }
    return object;
  }

  private static ArrayNode readArray(JsonParser parser, boolean repeats) throws IOException {
    ArrayNode array = MAPPER.createArrayNode();
    for (JsonToken token; (token = parser.nextToken()) != JsonToken.END_ARRAY; ) {
      array.add(readValue(parser, token, repeats));
    }
    return array;
  }

  private static JsonNode readValue(JsonParser parser, JsonToken first, boolean repeats)
      throws IOException {
    return switch (first) {
      case START_OBJECT -> readObject(parser, repeats);
      case START_ARRAY -> readArray(parser, repeats);
      case VALUE_STRING -> TextNode.valueOf(parser.getText());
      case VALUE_NUMBER_INT ->
          switch (parser.getNumberType()) {
            case INT -> IntNode.valueOf(parser.getIntValue());
            case LONG -> LongNode.valueOf(parser.getLongValue());
            default -> BigIntegerNode.valueOf(parser.getBigIntegerValue());
          };
      case VALUE_NUMBER_FLOAT ->
          DecimalNode.valueOf(SpelledDecimals.spelled(parser.getDecimalValue(), parser.getText()));
      case VALUE_TRUE -> BooleanNode.TRUE;
      case VALUE_FALSE -> BooleanNode.FALSE;
      case VALUE_NULL -> NullNode.getInstance();
      default -> throw new JsonParseException(parser, "expected a value");
    };
  }

  /** As {@link #object}, but an absent body is an empty object. */
  public static ObjectNode body(byte[] json, String errorType) {
    for (byte b : json) {
      if (!Character.isWhitespace(b)) {
        return object(json, errorType);
      }
    }
    return newObject();
  }

  /** About how much of the heap the tree of that text takes, without parsing it. */
  public static long treeBytes(byte[] json) {
    long tokens = 0;
    for (byte b : json) {
      tokens += b == ',' || b == ':' || b == '{' || b == '[' ? 1 : 0;
    }
    return json.length + TREE_BYTES_PER_TOKEN * Math.min(tokens, MAX_TOKENS);
  }

  public static ObjectNode newObject() {
    return new ObjectNode(MAPPER.getNodeFactory(), new SmallMap<>());
  }

  /** An array's elements, or any other value alone. */
  public static List<JsonNode> oneOrMany(JsonNode value) {
    if (!value.isArray()) {
      return List.of(value);
    }
    List<JsonNode> elements = new ArrayList<>(value.size());
    for (int i = 0; i < value.size(); i++) {
      elements.add(value.get(i));
    }
    return elements;
  }

  /** The start of a value, to quote in an error. */
  public static String preview(JsonNode value) {
    String text = value.isValueNode() ? value.asText() : value.toString();
    return text.length() <= 100 ? text : text.substring(0, 100) + "...";
  }

  /** A listing as it is stored. */
  public static byte[] bytes(ObjectNode listing) {
    var bytes = new ByteArrayOutputStream();
    try (JsonGenerator json = new DecimalsKept(MAPPER.createGenerator(bytes))) {
      MAPPER.writeTree(json, listing);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** Written as a whole number, {@code 1.2345678E7} would map a new field as a long. */
  private static final class DecimalsKept extends JsonGeneratorDelegate {
    DecimalsKept(JsonGenerator json) {
      super(json, false);
    }

    @Override
    public void writeNumber(BigDecimal number) throws IOException {
      super.writeNumber(number.scale() == 0 ? number.setScale(1) : number);
    }
  }
}
