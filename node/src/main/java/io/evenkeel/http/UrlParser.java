package io.evenkeel.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.QueryStringDecoder;

/** Reads a request's URL whole. Any part that was dropped or garbled could name another listing. */
final class UrlParser {
  private UrlParser() {}

  /**
   * Takes the URL as it came, a character for each byte. Throws an {@link IllegalArgumentException}
   * if it is not UTF-8, or has a fragment.
   */
  static QueryStringDecoder parse(String raw) {
    if (raw.indexOf('#') >= 0) {
      throw new IllegalArgumentException("a [#] must be sent as [%23]");
    }
    boolean ascii = ByteBufUtil.utf8Bytes(raw) == raw.length();
    String url = ascii ? raw : escapeBytes(raw);
    if (url.indexOf('%') >= 0) {
      byte[] bytes = QueryStringDecoder.decodeComponent(url, ISO_8859_1).getBytes(ISO_8859_1);
      if (!ByteBufUtil.isText(Unpooled.wrappedBuffer(bytes), UTF_8)) {
        throw new IllegalArgumentException("it is not UTF-8");
      }
    }
    // The length of the request's first line bounds the number of parameters.
    return new QueryStringDecoder(url, UTF_8, true, Integer.MAX_VALUE, true);
  }

  private static String escapeBytes(String raw) {
    var escaped = new StringBuilder();
    raw.chars()
        .forEach(
            c -> escaped.append(c < 0x80 ? Character.toString(c) : "%" + Integer.toHexString(c)));
    return escaped.toString();
  }
}
