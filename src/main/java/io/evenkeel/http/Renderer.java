package io.evenkeel.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.util.DefaultIndenter;
import com.fasterxml.jackson.core.util.DefaultPrettyPrinter;
import io.evenkeel.runtime.ApiException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * Turns a handler's response into bytes. {@code pretty} and {@code filter_path} are a second pass
 * over the rendered JSON, so that the first can splice stored listings without parsing them.
 */
record Renderer(boolean pretty, List<String> filterPath) {
  static final Renderer PLAIN = new Renderer(false, List.of());

  private static final JsonFactory FACTORY = new JsonFactory();
  private static final AsciiString JSON_TYPE =
      AsciiString.cached("application/json; charset=UTF-8");
  private static final int FIRST_BUFFER_BYTES = 2048;
  private static final int MAX_RESPONSE_BYTES = 200 << 20;

  static Renderer of(Params params) {
    if (!params.has("pretty") && !params.has("filter_path")) {
      return PLAIN;
    }
    return new Renderer(params.flag("pretty", false), params.list("filter_path"));
  }

  /** Errors are never filtered: a filter written for the answer would hide them. */
  Renderer forErrors() {
    return new Renderer(pretty, List.of());
  }

  FullHttpResponse render(RestResponse response, ByteBufAllocator allocator) {
    return switch (response) {
      case RestResponse.OfJson(int status, JsonBody body) ->
          message(status, JSON_TYPE, json(body, allocator));
      case RestResponse.OfBytes(int status, String type, byte[] body) ->
          confined(message(status, type, Unpooled.wrappedBuffer(body)));
    };
  }

  private ByteBuf json(JsonBody body, ByteBufAllocator allocator) {
    ByteBuf plain = write(body, allocator);
    if (!pretty && filterPath.isEmpty()) {
      return plain;
    }
    try {
      ByteBuf reshaped = write(json -> reshape(plain, json), allocator);
      if (!reshaped.isReadable()) {
        reshaped.writeByte('{').writeByte('}');
      }
      return pretty ? reshaped.writeByte('\n') : reshaped;
    } finally {
      plain.release();
    }
  }

  private void reshape(ByteBuf plain, JsonGenerator target) throws IOException {
    if (pretty) {
      target.setPrettyPrinter(
          new DefaultPrettyPrinter().withArrayIndenter(new DefaultIndenter("  ", "\n")));
    }
    JsonGenerator filtered = PathFilter.wrap(target, filterPath);
    try (JsonParser parser = FACTORY.createParser((InputStream) new ByteBufInputStream(plain))) {
      while (parser.nextToken() != null) {
        if (parser.currentToken().isNumeric()) {
          filtered.writeNumber(parser.getText());
        } else {
          filtered.copyCurrentEvent(parser);
        }
      }
    }
  }

  private static ByteBuf write(JsonBody body, ByteBufAllocator allocator) {
    ByteBuf buffer = allocator.ioBuffer(FIRST_BUFFER_BYTES, MAX_RESPONSE_BYTES);
    boolean written = false;
    try {
      try (JsonGenerator json = FACTORY.createGenerator(new Bounded(buffer))) {
        json.setCodec(Json.MAPPER);
        body.writeTo(json);
      }
      written = true;
      return buffer;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      if (!written) {
        buffer.release();
      }
    }
  }

  private static FullHttpResponse message(int status, CharSequence contentType, ByteBuf content) {
    var message =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), content);
    message
        .headers()
        .add(HttpHeaderNames.CONTENT_TYPE, contentType)
        .addInt(HttpHeaderNames.CONTENT_LENGTH, content.readableBytes());
    if (status == HttpResponseStatus.UNAUTHORIZED.code()) {
      message
          .headers()
          .add(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"Evenkeel\", charset=\"UTF-8\"");
    }
    return message;
  }

  /** A browser may show this as a page: it loads nothing from elsewhere and cannot be framed. */
  private static FullHttpResponse confined(FullHttpResponse message) {
    message
        .headers()
        .add(
            HttpHeaderNames.CONTENT_SECURITY_POLICY,
            "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'")
        .add("x-content-type-options", "nosniff");
    return message;
  }

  /** Fills a buffer, and refuses the request when it is full. */
  private static final class Bounded extends OutputStream {
    private final ByteBuf buffer;

    Bounded(ByteBuf buffer) {
      this.buffer = buffer;
    }

    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      if (length > buffer.maxWritableBytes()) {
        throw ApiException.badRequest(
            "the response would be larger than "
                + MAX_RESPONSE_BYTES
                + " bytes; ask for fewer listings or fields");
      }
      buffer.writeBytes(bytes, offset, length);
    }
  }
}
