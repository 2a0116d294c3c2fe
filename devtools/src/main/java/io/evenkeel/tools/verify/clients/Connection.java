package io.evenkeel.tools.verify.clients;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.evenkeel.runtime.Wait;
import io.evenkeel.tools.client.ClientJson;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.verify.clients.Routers.Reply;
import io.evenkeel.tools.verify.history.Event;
import io.evenkeel.tools.verify.history.Event.Call;
import io.evenkeel.tools.verify.history.Event.Sent;
import io.evenkeel.tools.verify.history.Recorder;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import org.apache.lucene.util.IOUtils;

/**
 * One plain socket to a router, for what an HTTP client hides: when a request left, a body that
 * comes late, and a request that is sent before the last is answered. A failure is a status, not an
 * exception. Confined to one thread at a time.
 */
final class Connection implements AutoCloseable {
  private static final int TIMEOUT_MILLIS = 60_000;
  private static final int LONGEST_REPLY = 1 << 20;

  /** As TLS and proxies write. */
  private static final int PIECE_BYTES = 16 << 10;

  /** A request that has been sent, or may have been. */
  record Pending(long start, Sent sent) {}

  private final int router;
  private final URI url;
  private final Recorder clock;
  private final Socket socket = new Socket();
  private final EmbeddedChannel decoder =
      new EmbeddedChannel(new HttpResponseDecoder(), new HttpObjectAggregator(LONGEST_REPLY));

  Connection(int router, URI url, Recorder clock) {
    this.router = router;
    this.url = url;
    this.clock = clock;
  }

  /** The first request connects. Its body follows its head after the delay. */
  Pending send(Request request, Duration bodyDelay) {
    long start = clock.now();
    long from = start;
    try {
      if (!socket.isConnected()) {
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(TIMEOUT_MILLIS);
        socket.connect(new InetSocketAddress(url.getHost(), url.getPort()), TIMEOUT_MILLIS);
      }
      write(head(request));
      if (bodyDelay.isPositive() && request.body().length > 0) {
        Wait.sleep(bodyDelay);
        from = clock.now();
      }
      write(request.body());
    } catch (IOException broken) {
      hangUp();
    }
    return new Pending(start, new Sent(from, clock.now()));
  }

  /** Waits for the next reply, which must be this request's. */
  Reply receive(Pending request) {
    try {
      FullHttpResponse response = nextResponse();
      long end = clock.now();
      int status = response.status().code();
      byte[] bytes = ByteBufUtil.getBytes(response.content());
      response.release();
      JsonNode body = ClientJson.parse(bytes);
      return new Reply(
          new Call(router, request.start(), end, Routers.statusOf(status, body)), body);
    } catch (IOException broken) {
      hangUp();
      return new Reply(
          new Call(router, request.start(), clock.now(), Event.NO_REPLY),
          MissingNode.getInstance());
    }
  }

  void hangUp() {
    IOUtils.closeWhileHandlingException(socket);
  }

  @Override
  public void close() {
    hangUp();
    decoder.finishAndReleaseAll();
  }

  private FullHttpResponse nextResponse() throws IOException {
    while (decoder.inboundMessages().isEmpty()) {
      var piece = new byte[PIECE_BYTES];
      int length = socket.getInputStream().read(piece);
      if (length < 0) {
        throw new EOFException();
      }
      decoder.writeInbound(Unpooled.wrappedBuffer(piece, 0, length));
    }
    return decoder.readInbound();
  }

  private byte[] head(Request request) {
    return "%s %s HTTP/1.1\r\nHost: %s\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n"
        .formatted(
            request.method(),
            request.path(),
            url.getAuthority(),
            request.contentType(),
            request.body().length)
        .getBytes(US_ASCII);
  }

  private void write(byte[] bytes) throws IOException {
    for (int from = 0; from < bytes.length; from += PIECE_BYTES) {
      socket.getOutputStream().write(bytes, from, Math.min(PIECE_BYTES, bytes.length - from));
    }
  }
}
