package io.evenkeel.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.List;

/**
 * A rendered response, which is handed to its connection a piece at a time. For one thread.
 *
 * <p>The head goes into room that the first piece has left for it, so a small response is one
 * buffer that is never copied. Nothing in a head comes from a client.
 */
final class Reply {
  /** The bytes that the first piece must leave before its reader index. */
  static final int HEAD_ROOM = 384;

  private final int status;
  private final String headers;
  private final ArrayDeque<ByteBuf> pieces;
  private int length;
  private boolean begun;

  /** {@code headers} are whole lines. There is at least one piece. */
  Reply(int status, String headers, List<ByteBuf> body) {
    this.status = status;
    this.headers = headers;
    pieces = new ArrayDeque<>(body);
    for (ByteBuf piece : body) {
      length += piece.readableBytes();
    }
  }

  int status() {
    return status;
  }

  boolean isBegun() {
    return begun;
  }

  boolean isSent() {
    return pieces.isEmpty();
  }

  /** The head, with more header lines, and as much of the body as shares its piece. */
  ByteBuf first(String moreHeaders, boolean withBody) {
    begun = true;
    ByteBuf piece = next();
    if (!withBody) {
      piece.writerIndex(HEAD_ROOM);
      discard();
    }
    String head =
        "HTTP/1.1 "
            + (status == 200 ? "200 OK" : HttpResponseStatus.valueOf(status).toString())
            + "\r\n"
            + headers
            + moreHeaders
            + "content-length: "
            + length
            + "\r\n\r\n";
    byte[] bytes = head.getBytes(StandardCharsets.ISO_8859_1);
    return piece.setBytes(HEAD_ROOM - bytes.length, bytes).readerIndex(HEAD_ROOM - bytes.length);
  }

  ByteBuf next() {
    return pieces.removeFirst();
  }

  /** Frees what has not been sent. */
  void discard() {
    pieces.forEach(ByteBuf::release);
    pieces.clear();
  }
}
