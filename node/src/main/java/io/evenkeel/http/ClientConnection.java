package io.evenkeel.http;

import io.evenkeel.http.HttpExchange.Phase;
import io.evenkeel.net.Sockets;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Permit;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's connection. Responses leave in the order of their requests. Pipelined reads run side
 * by side; anything else runs alone, so a pipeline's writes take effect in order.
 *
 * <p>Its memory is bounded because it takes no request while its pipeline or its socket is full,
 * and its time because every wait for the client has a stopwatch.
 */
final class ClientConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);
  private static final int MAX_PIPELINED = 64;

  /** The stopwatches are read this many times in the time of {@link HttpLimits#patience}. */
  private static final int CHECKS = 10;

  /** The event that closes a connection once it has sent what it owes. */
  enum Signal {
    CLOSE_IF_IDLE
  }

  private final DatedReads reads;
  private final Departure departure;
  private final RouteTable routes;
  private final HttpLimits limits;
  private final Gate gate;
  private final Supplier<HttpExchange.Threads> wantedThreads;
  private final ArrayDeque<HttpExchange> unanswered = new ArrayDeque<>();

  private final Stopwatch forCredentials = new Stopwatch();
  private final Stopwatch forRequest = new Stopwatch();
  private final Stopwatch forHeaders = new Stopwatch();
  private final Stopwatch forBody = new Stopwatch();
  private final Stopwatch forAnyReading = new Stopwatch();
  private final Stopwatch forWholeResponse = new Stopwatch();

  /** The exchange whose body is arriving. It may have been refused and answered already. */
  private @Nullable HttpExchange arriving;

  private HttpExchange.Threads threads;
  private @Nullable Future<?> checks;
  private boolean moving;
  private boolean owesContinue;
  private boolean advancing;
  private boolean socketFull;
  private volatile boolean paused;
  private volatile boolean working;
  private boolean closing;

  /** It starts on {@code threads}, and between requests moves to those that are wanted. */
  ClientConnection(
      DatedReads reads,
      RouteTable routes,
      HttpLimits limits,
      Gate gate,
      Departure departure,
      HttpExchange.Threads threads,
      Supplier<HttpExchange.Threads> wantedThreads) {
    this.wantedThreads = wantedThreads;
    this.reads = reads;
    this.routes = routes;
    this.limits = limits;
    this.gate = gate;
    this.departure = departure;
    this.threads = threads;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    forCredentials.start();
    startChecks(context);
  }

  @Override
  public void channelRegistered(ChannelHandlerContext context) {
    reads.watch();
  }

  private void startChecks(ChannelHandlerContext context) {
    long period = limits.patience().toNanos() / CHECKS;
    checks =
        context
            .executor()
            .scheduleWithFixedDelay(
                () -> checkWaits(context), period, period, TimeUnit.NANOSECONDS);
  }

  /** Whether to decode the bytes that are waiting. If not, the decoder is told when to go on. */
  boolean wantsInput() {
    paused = !hasRoom();
    reads.decoding(paused);
    forHeaders.runWhile(!paused && arriving == null);
    return !paused;
  }

  /** Whether it owes the answer to a request that it has accepted. Any thread may ask. */
  boolean isWorking() {
    return working;
  }

  private boolean hasRoom() {
    return arriving != null || (unanswered.size() < MAX_PIPELINED && !socketFull && !moving);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (message instanceof HttpRequest head && !closing) {
      begin(context, head);
    }
    HttpExchange exchange = arriving;
    if (exchange == null) {
      return;
    }
    if (message.decoderResult().isFailure()) {
      giveUp(
          exchange,
          ApiException.badRequest(
              "malformed HTTP request: " + message.decoderResult().cause().getMessage()));
    } else if (message instanceof HttpContent content) {
      exchange.read(content.content(), content instanceof LastHttpContent);
      if (content instanceof LastHttpContent) {
        exchange.came(reads);
        endBody();
      }
    }
  }

  private void begin(ChannelHandlerContext context, HttpRequest head) {
    var exchange = new HttpExchange(head, limits, context.alloc());
    unanswered.add(exchange);
    arriving = exchange;
    forHeaders.reset();
    forRequest.reset();
    if (head.decoderResult().isSuccess()) {
      exchange.admit(head, gate, routes, departure);
      if (exchange.isWork()) {
        working = true;
      }

      owesContinue = HttpUtil.is100ContinueExpected(head);
      forCredentials.runWhile(!gate.hasAdmitted());
    }
    if (owesContinue && exchange.phase() == Phase.ANSWERED) {
      // The client may or may not send the body now, so the next request's start is unknown.
      exchange.closeAfterwards();
      endBody();
    }
  }

  private void giveUp(HttpExchange exchange, ApiException error) {
    exchange.refuse(error);
    exchange.closeAfterwards();
    endBody();
  }

  private void endBody() {
    closing |= arriving != null && !arriving.keepsAlive();
    reads.requestEnded();
    arriving = null;
    owesContinue = false;
    forBody.reset();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    forBody.runWhile(arriving != null);
    if (!unanswered.isEmpty()) {
      unanswered.getLast().cameLast(reads);
    }
    reads.roundEnded();
    advance(context);
  }

  private void checkWaits(ChannelHandlerContext context) {
    forRequest.runWhile(unanswered.isEmpty() && arriving == null);
    forAnyReading.runWhile(socketFull || (closing && unanswered.isEmpty()));
    forWholeResponse.runWhile(!unanswered.isEmpty() && unanswered.getFirst().isBeingSent());
    // A client that does not read must not keep memory from those that do.
    Duration readingPatience = limits.patience().dividedBy(limits.memory().isTight() ? CHECKS : 1);
    boolean stoppedReading =
        forAnyReading.exceeds(readingPatience)
            && !Sockets.hasSentWithin(context.channel(), readingPatience);
    if (forCredentials.exceeds(limits.patience())
        || forHeaders.exceeds(limits.patience())
        || forRequest.exceeds(limits.idle())
        || stoppedReading
        || forWholeResponse.exceeds(limits.transfer())) {
      context.close();
    } else if (arriving != null && forBody.exceeds(limits.transfer())) {
      String reason =
          "the body did not arrive within " + limits.transfer().toSeconds() + " seconds";
      giveUp(arriving, new ApiException(408, "timeout_exception", reason));
      advance(context);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    socketFull = !context.channel().isWritable();
    if (!socketFull) {
      forAnyReading.reset();
      advance(context);
    }
  }

  /** Sends what is answered, starts what may run, and reads on if there is room. */
  private void advance(ChannelHandlerContext context) {
    if (advancing) {
      context.executor().execute(() -> advance(context)); // Writing can call back into here.
      return;
    }
    advancing = true;
    try {
      sendAnswered(context);
      if (!socketFull) {
        startReady(context);
      }
    } finally {
      advancing = false;
    }
    if (paused && hasRoom()) {
      paused = false;
      context
          .executor()
          .execute(() -> context.pipeline().fireUserEventTriggered(RequestDecoder.Signal.RESUME));
    }
  }

  private void sendAnswered(ChannelHandlerContext context) {
    boolean wrote = false;
    while (!socketFull && !unanswered.isEmpty()) {
      HttpExchange first = unanswered.getFirst();
      if (first.phase() != Phase.ANSWERED) {
        break;
      }
      boolean last = unanswered.size() == 1 && arriving == null && !paused;
      if (last && departure.hasBegun() && !first.isBeingSent()) {
        first.closeAfterwards();
        closing = true;
      }
      ByteBuf piece = first.nextPiece();
      if (!first.isBeingSent()) {
        unanswered.removeFirst();
        forWholeResponse.reset();
      }
      context.write(piece, context.voidPromise());
      wrote = true;
    }
    if (wrote && unanswered.isEmpty()) {
      working = false;
    }
    if (owesContinue && unanswered.size() == 1) {
      context.write(
          Unpooled.copiedBuffer("HTTP/1.1 100 Continue\r\n\r\n", StandardCharsets.US_ASCII),
          context.voidPromise());
      owesContinue = false;
      wrote = true;
    }
    if (closing && unanswered.isEmpty()) {
      context.writeAndFlush(context.alloc().buffer(0)).addListener(ChannelFutureListener.CLOSE);
    } else if (wrote) {
      context.flush();
    }
  }

  private void startReady(ChannelHandlerContext context) {
    boolean first = true;
    for (HttpExchange exchange : unanswered) {
      if (!first && !exchange.isReadOnly()) {
        return;
      }
      if (exchange.phase() == Phase.READY) {
        threads.io().requestStarted();
        Permit permit = threads.io().permitFor(context.channel(), () -> paused);
        exchange.run(
            threads,
            permit,
            reply -> context.executor().execute(() -> finish(context, exchange, permit, reply)));
      }
      if (!exchange.isReadOnly()) {
        return;
      }
      first = false;
    }
  }

  private void finish(
      ChannelHandlerContext context, HttpExchange exchange, Permit permit, Reply reply) {
    threads.io().requestFinished();
    if (paused && !exchange.isReadOnly() && permit.state() == Permit.State.ENDED) {
      // The client may have gone, so its other requests are dropped, and this reply is the last.
      closing = true;
      while (unanswered.size() > 1) {
        unanswered.removeLast().abandon();
      }
    }
    exchange.answer(reply);
    if (context.channel().isActive()) {
      advance(context);
      moveIfWanted(context);
    } else {
      exchange.abandon();
    }
  }

  /** Only a connection that holds nothing moves, and it takes no request until it has arrived. */
  private void moveIfWanted(ChannelHandlerContext context) {
    HttpExchange.Threads wanted = wantedThreads.get();
    Channel channel = context.channel();
    if (wanted.equals(threads)
        || !unanswered.isEmpty()
        || arriving != null
        || paused
        || closing
        || departure.hasBegun()
        || channel.bytesBeforeUnwritable() < channel.config().getWriteBufferHighWaterMark()) {
      return;
    }
    moving = true;
    stopChecks();
    channel
        .deregister()
        .addListener(
            _ -> {
              if (channel.isOpen()) {
                wanted.io().register(channel).addListener(_ -> arrive(context, wanted));
              }
            });
  }

  private void arrive(ChannelHandlerContext context, HttpExchange.Threads moved) {
    threads = moved;
    moving = false;
    if (context.channel().isActive()) {
      startChecks(context);
      advance(context);
    }
  }

  private void stopChecks() {
    if (checks != null) {
      checks.cancel(false);
    }
  }

  /** A client may end its TLS session long before its TCP connection. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslCloseCompletionEvent && context.channel().isActive()) {
      // From below the TLS handler, which would first wait for the client to read.
      context.pipeline().context(SslHandler.class).close();
    } else if (event == Signal.CLOSE_IF_IDLE && context.executor().inEventLoop()) {
      closeIfIdle(context); // Not if it has moved to another thread since the event was sent.
    }
  }

  private void closeIfIdle(ChannelHandlerContext context) {
    if (!gate.hasAdmitted()) {
      context.close(); // It is owed nothing, and may never finish its handshake.
    } else if (!closing
        && !moving
        && !paused
        && arriving == null
        && unanswered.isEmpty()
        && !forHeaders.isRunning()) {
      closing = true;
      advance(context);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    endBody();
    closing = true;
    unanswered.forEach(HttpExchange::abandon);
    unanswered.clear();
    stopChecks();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Closing the connection from {}", context.channel().remoteAddress(), cause);
    context.close();
  }
}
