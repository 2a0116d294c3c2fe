package io.evenkeel.rest;

import io.evenkeel.runtime.ApiException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;

/** Walks the lines of a newline-delimited body. For one thread. */
public final class BodyLines {
  /** Some Windows tools start every UTF-8 file with it. */
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  private final byte[] body;

  /** The same bytes. Netty searches them eight at a time. */
  private final ByteBuf searchable;

  private int position;
  private int number;

  /** The last newline is required: without it the body may have been cut short. */
  public BodyLines(byte[] body, String endpoint) {
    if (body.length > 0 && body[body.length - 1] != '\n') {
      throw ApiException.badRequest(
          "The " + endpoint + " request must be terminated by a newline [\\n]");
    }
    this.body = body;
    searchable = Unpooled.wrappedBuffer(body);
    position =
        Arrays.mismatch(body, BYTE_ORDER_MARK) == BYTE_ORDER_MARK.length
            ? BYTE_ORDER_MARK.length
            : 0;
  }

  public boolean hasNext() {
    return position < body.length;
  }

  /** The next line, trimmed. */
  public Bytes next() {
    int start = position;
    int end = searchable.indexOf(start, body.length, (byte) '\n');
    position = end + 1;
    number++;
    return new Bytes(body, start, end).trimmed();
  }

  /** The number of the line returned last, from 1. */
  public int number() {
    return number;
  }
}
