package io.evenkeel.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.util.ArrayDeque;
import java.util.List;

/** A rendered response, which is handed to its connection a piece at a time. For one thread. */
final class Reply {
  /** No header of a response comes from a client, so there is nothing to validate. */
  private static final HttpHeadersFactory HEADERS =
      DefaultHttpHeadersFactory.headersFactory().withValidation(false);

  private final HttpResponseStatus status;
  private final HttpHeaders headers = HEADERS.newHeaders();
  private final ArrayDeque<ByteBuf> pieces;
  private boolean begun;

  Reply(int status, CharSequence contentType, List<ByteBuf> body) {
    this.status = HttpResponseStatus.valueOf(status);
    pieces = new ArrayDeque<>(body);
    int length = 0;
    for (ByteBuf piece : body) {
      length += piece.readableBytes();
    }
    headers
        .add(HttpHeaderNames.CONTENT_TYPE, contentType)
        .addInt(HttpHeaderNames.CONTENT_LENGTH, length);
    if (status == HttpResponseStatus.UNAUTHORIZED.code()) {
      headers.add(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"Evenkeel\", charset=\"UTF-8\"");
    }
  }

  int status() {
    return status.code();
  }

  HttpHeaders headers() {
    return headers;
  }

  boolean isBegun() {
    return begun;
  }

  boolean isSent() {
    return begun && pieces.isEmpty();
  }

  /** The next message to write. */
  HttpObject next() {
    if (begun) {
      ByteBuf piece = pieces.removeFirst();
      return pieces.isEmpty()
          ? new DefaultLastHttpContent(piece, EmptyHttpHeaders.INSTANCE)
          : new DefaultHttpContent(piece);
    }
    begun = true;
    if (pieces.size() > 1) {
      return new DefaultHttpResponse(HttpVersion.HTTP_1_1, status, headers);
    }
    ByteBuf body = pieces.isEmpty() ? Unpooled.EMPTY_BUFFER : pieces.removeFirst();
    return new DefaultFullHttpResponse(
        HttpVersion.HTTP_1_1, status, body, headers, EmptyHttpHeaders.INSTANCE);
  }

  /** Frees what has not been sent of the body. */
  void dropBody() {
    pieces.forEach(ByteBuf::release);
    pieces.clear();
  }
}
