package io.evenkeel.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.util.DefaultIndenter;
import com.fasterxml.jackson.core.util.DefaultPrettyPrinter;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import io.evenkeel.runtime.ApiException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;

/**
 * Turns a handler's response into bytes. {@code pretty} and {@code filter_path} are a second pass
 * over the rendered JSON, so that the first can splice stored listings without parsing them.
 */
record Renderer(boolean pretty, FilterPath filterPath) {
  static final Renderer PLAIN = new Renderer(false, FilterPath.NONE);

  /** The default pool is by thread, which would give every virtual thread new buffers. */
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .recyclerPool(JsonRecyclerPools.newBoundedPool(64))
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
          .build();

  private static final String JSON_TYPE = "content-type: application/json; charset=UTF-8\r\n";
  private static final String CHALLENGE =
      "www-authenticate: Basic realm=\"Evenkeel\", charset=\"UTF-8\"\r\n";

  /**
   * A browser may show the response as a page: it loads nothing from elsewhere and is not framed.
   */
  private static final String CONFINED =
      """
      content-security-policy: default-src 'self'; img-src 'self' data:; frame-ancestors 'none'\r
      x-content-type-options: nosniff\r
      """;

  private static final int TOKENS_PER_CHECK = 64;

  static Renderer of(Params params) {
    if (!params.has("pretty") && !params.has("filter_path")) {
      return PLAIN;
    }
    return new Renderer(params.flag("pretty", false), FilterPath.of(params.list("filter_path")));
  }

  /** Whether the response takes about as long as copying a small page does. */
  boolean isQuick(RestResponse response) {
    return response instanceof RestResponse.OfJson json && json.quick() && !reshapes();
  }

  private boolean reshapes() {
    return pretty || !filterPath.isEmpty();
  }

  Reply render(RestResponse response, ByteBufAllocator allocator, RenderBudget allowance) {
    allowance.start();
    return switch (response) {
      case RestResponse.OfJson(int status, JsonBody body, boolean _) ->
          new Reply(status, JSON_TYPE, json(body, allocator, allowance).pieces());
      case RestResponse.OfBytes(int status, String type, byte[] body) ->
          new Reply(
              status,
              "content-type: " + type + "\r\n" + CONFINED,
              fill(allocator, allowance, out -> out.write(body)).pieces());
    };
  }

  /**
   * An error is small and must get through, so it needs no allowance. It is never filtered: a
   * filter written for the answer would hide it.
   */
  Reply render(ApiException error) {
    var bytes = new ByteArrayOutputStream(1024);
    bytes.writeBytes(new byte[Reply.HEAD_ROOM]);
    try {
      generate(json -> Errors.write(indented(json), error), bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (pretty) {
      bytes.write('\n');
    }
    return new Reply(
        error.status(),
        error.status() == 401 ? JSON_TYPE + CHALLENGE : JSON_TYPE,
        List.of(Unpooled.wrappedBuffer(bytes.toByteArray()).skipBytes(Reply.HEAD_ROOM)));
  }

  private Output json(JsonBody body, ByteBufAllocator allocator, RenderBudget allowance) {
    Output plain = fill(allocator, allowance, out -> generate(body, out));
    if (!reshapes()) {
      return plain;
    }
    try {
      return fill(
          allocator,
          allowance,
          out -> {
            generate(json -> reshape(plain.pieces(), json, allowance), out);
            if (out.isEmpty()) {
              out.write(new byte[] {'{', '}'});
            }
            if (pretty) {
              out.write('\n');
            }
          });
    } finally {
      plain.discard();
    }
  }

  private void reshape(List<ByteBuf> plain, JsonGenerator target, RenderBudget allowance)
      throws IOException {
    JsonGenerator filtered = filterPath.wrap(indented(target));
    List<InputStream> pieces = plain.stream().<InputStream>map(ByteBufInputStream::new).toList();
    try (JsonParser parser =
        FACTORY.copy().createParser(new SequenceInputStream(Collections.enumeration(pieces)))) {
      for (int tokens = 1; parser.nextToken() != null; tokens++) {
        if (parser.currentToken().isNumeric()) {
          filtered.writeNumber(parser.getText());
        } else {
          filtered.copyCurrentEvent(parser);
        }
        if (tokens % TOKENS_PER_CHECK == 0) {
          allowance.checkTime();
        }
      }
    }
  }

  private JsonGenerator indented(JsonGenerator json) {
    return pretty
        ? json.setPrettyPrinter(
            new DefaultPrettyPrinter().withArrayIndenter(new DefaultIndenter("  ", "\n")))
        : json;
  }

  private static void generate(JsonBody body, OutputStream out) throws IOException {
    JsonGenerator json = FACTORY.createGenerator(out).setCodec(Json.MAPPER);
    body.writeTo(json);
    json.close(); // Not after a failure: closing writes, which could fail again.
  }

  private interface Filler {
    void fill(Output out) throws IOException;
  }

  private static Output fill(ByteBufAllocator allocator, RenderBudget allowance, Filler filler) {
    var out = new Output(allocator, allowance);
    boolean filled = false;
    try {
      filler.fill(out);
      filled = true;
      return out;
    } catch (IOException e) {
      // Jackson wraps whatever is thrown while it writes a tree.
      throw e.getCause() instanceof ApiException refusal ? refusal : new UncheckedIOException(e);
    } finally {
      if (!filled) {
        out.discard();
      }
    }
  }
}
