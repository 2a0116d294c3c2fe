package io.evenkeel.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.MemoryBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.zip.InflaterInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/** Gathers one request's body within its route's limit and the memory budget. */
final class BodyCollector {
  /** None of these can be sent by an HTML form, or by a script without the server's consent. */
  private static final Pattern JSON_TYPE =
      Pattern.compile(
          "(?i)application/(vnd\\.(opensearch|elasticsearch)\\+)?(json|x-ndjson)\\s*(;.*)?");

  private static final Pattern OTHER_CHARSET =
      Pattern.compile("(?i).*charset=(?!\"?(utf-?8|us-ascii)).*");
  private static final byte[] EMPTY = {};

  private final int maxBytes;
  private final @Nullable String inPlaceOfLonger;
  private final long declaredBytes;
  private final @Nullable String contentType;
  private final String encoding;
  private final MemoryBudget.Claim claim;
  private byte[] bytes = EMPTY;
  private int size;

  /** What the handler gets, once the body has turned out too long to keep. */
  private byte @Nullable [] replacement;

  /** Throws if the headers alone show that the body will be refused. */
  BodyCollector(HttpRequest head, Route route, MemoryBudget.Claim claim) {
    maxBytes = route.maxBodyBytes();
    inPlaceOfLonger = route.inPlaceOfLongerBody();
    this.claim = claim;
    declaredBytes = HttpUtil.getContentLength(head, -1L);
    contentType = head.headers().get(HttpHeaderNames.CONTENT_TYPE);
    encoding =
        head.headers().get(HttpHeaderNames.CONTENT_ENCODING, "identity").toLowerCase(Locale.ROOT);
    if (declaredBytes > 0 && keeps(declaredBytes)) {
      claim.expect(declaredBytes);
    }
  }

  void add(ByteBuf chunk) {
    int length = chunk.readableBytes();
    if (length == 0 || !keeps((long) size + length)) {
      return;
    }
    claim.add(length);
    if (size == 0) {
      checkType();
      bytes = ByteBufUtil.getBytes(chunk);
    } else {
      makeRoom(size + length);
      chunk.getBytes(chunk.readerIndex(), bytes, size, length);
    }
    size += length;
  }

  int size() {
    return size;
  }

  boolean isCompressed() {
    return size > 0 && replacement == null && !encoding.equals("identity");
  }

  /** The decompressed body. Call it once. */
  byte[] take() {
    byte[] body =
        isCompressed() ? inflate() : size == bytes.length ? bytes : Arrays.copyOf(bytes, size);
    bytes = EMPTY;
    return replacement == null ? body : replacement;
  }

  private void makeRoom(int needed) {
    if (needed > bytes.length) {
      long ceiling = declaredBytes > 0 ? declaredBytes : maxBytes;
      bytes = Arrays.copyOf(bytes, (int) Math.max(needed, Math.min(ceiling, needed * 3L / 2)));
    }
  }

  /** Inflates twice: first only to measure, so that a bomb is refused without being stored. */
  private byte[] inflate() {
    try (InputStream measured = inflater();
        InputStream kept = inflater()) {
      long length = 0;
      byte[] scratch = new byte[8192];
      for (int read; (read = measured.read(scratch)) >= 0; ) {
        length += read;
        if (!keeps(length)) {
          return EMPTY;
        }
      }
      claim.add(length);
      byte[] body = new byte[(int) length];
      kept.readNBytes(body, 0, body.length);
      return body;
    } catch (IOException e) {
      throw ApiException.badRequest(
          "the body is not valid " + encoding + " data: " + e.getMessage());
    }
  }

  private InputStream inflater() throws IOException {
    var compressed = new ByteArrayInputStream(bytes, 0, size);
    return switch (encoding) {
      case "gzip", "x-gzip" ->
          // The JDK's reader takes a later member with a damaged header for the end.
          GzipCompressorInputStream.builder()
              .setInputStream(compressed)
              .setDecompressConcatenated(true)
              .get();
      case "deflate" -> new InflaterInputStream(compressed);
      default ->
          throw new ApiException(
              415,
              "illegal_argument_exception",
              "Content-Encoding [" + encoding + "] is not supported");
    };
  }

  /** Whether a body of that length is kept. Throws if it is refused. */
  private boolean keeps(long length) {
    if (maxBytes == 0) {
      throw ApiException.badRequest("this request does not support having a body");
    }
    if (length > maxBytes) {
      if (inPlaceOfLonger == null) {
        throw ApiException.tooLarge(
            "the body is larger than this endpoint's limit of " + maxBytes + " bytes");
      }
      replacement = inPlaceOfLonger.getBytes(UTF_8);
    }
    return replacement == null;
  }

  private void checkType() {
    if (contentType == null) {
      throw new ApiException(406, "illegal_argument_exception", "Content-Type header is missing");
    }
    if (!contentType.equals("application/json")
        && (!JSON_TYPE.matcher(contentType).matches()
            || OTHER_CHARSET.matcher(contentType).matches())) {
      throw new ApiException(
          406,
          "illegal_argument_exception",
          "Content-Type header [" + contentType + "] is not supported");
    }
  }
}
