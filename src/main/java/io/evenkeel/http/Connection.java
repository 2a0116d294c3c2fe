package io.evenkeel.http;

import io.evenkeel.http.Exchange.Phase;
import io.evenkeel.runtime.ApiException;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's connection. Responses leave in the order of their requests. Pipelined reads run side
 * by side; anything else runs alone, so a pipeline's writes take effect in order.
 */
final class Connection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final int MAX_PIPELINED = 64;
  private static final int BODY_DEADLINE_SECONDS = 300;

  private final RouteTable routes;
  private final BodyBudget budget;
  private final Gate gate;
  private final Executor workers;
  private final ArrayDeque<Exchange> unanswered = new ArrayDeque<>();

  /** The exchange whose body is arriving. It may have been refused and answered already. */
  private @Nullable Exchange arriving;

  private @Nullable Future<?> bodyDeadline;
  private boolean owesContinue;
  private boolean advancing;
  private boolean closing;

  Connection(RouteTable routes, BodyBudget budget, Gate gate, Executor workers) {
    this.routes = routes;
    this.budget = budget;
    this.gate = gate;
    this.workers = workers;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (message instanceof HttpRequest head && !closing) {
      begin(context, head);
    }
    Exchange exchange = arriving;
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
        endBody();
      }
    }
  }

  private void begin(ChannelHandlerContext context, HttpRequest head) {
    var exchange = new Exchange(head, budget.new Claim(), context.alloc());
    unanswered.add(exchange);
    arriving = exchange;
    if (head.decoderResult().isSuccess()) {
      exchange.admit(gate, routes);
      owesContinue = HttpUtil.is100ContinueExpected(head);
    }
    if (owesContinue && exchange.phase() == Phase.ANSWERED) {
      // The client may or may not send the body now, so the next request's start is unknown.
      exchange.closeAfterwards();
      endBody();
    }
  }

  private void giveUp(Exchange exchange, ApiException error) {
    exchange.refuse(error);
    exchange.closeAfterwards();
    endBody();
  }

  private void endBody() {
    closing |= arriving != null && !arriving.keepsAlive();
    arriving = null;
    owesContinue = false;
    if (bodyDeadline != null) {
      bodyDeadline.cancel(false);
      bodyDeadline = null;
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    Exchange exchange = arriving;
    if (exchange != null && bodyDeadline == null) {
      bodyDeadline =
          context
              .executor()
              .schedule(
                  () -> bodyIsLate(context, exchange), BODY_DEADLINE_SECONDS, TimeUnit.SECONDS);
    }
    advance(context);
  }

  private void bodyIsLate(ChannelHandlerContext context, Exchange exchange) {
    giveUp(
        exchange,
        new ApiException(
            408,
            "timeout_exception",
            "the body did not arrive within " + BODY_DEADLINE_SECONDS + " seconds"));
    advance(context);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    advance(context);
  }

  /** Sends what is answered, starts what may run, and reads on only if there is room. */
  private void advance(ChannelHandlerContext context) {
    if (advancing) {
      context.executor().execute(() -> advance(context)); // Writing can call back into here.
      return;
    }
    advancing = true;
    try {
      sendAnswered(context);
      if (context.channel().isWritable()) {
        startReady(context);
      }
      context.channel().config().setAutoRead(unanswered.size() <= MAX_PIPELINED);
    } finally {
      advancing = false;
    }
  }

  private void sendAnswered(ChannelHandlerContext context) {
    boolean wrote = false;
    while (!unanswered.isEmpty() && unanswered.getFirst().phase() == Phase.ANSWERED) {
      context.write(unanswered.removeFirst().takeResponse(), context.voidPromise());
      wrote = true;
    }
    if (owesContinue && unanswered.size() == 1) {
      context.write(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE),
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
    int ahead = 0;
    for (Exchange exchange : unanswered) {
      if (ahead == MAX_PIPELINED || (ahead > 0 && !exchange.isReadOnly())) {
        return;
      }
      if (exchange.phase() == Phase.READY) {
        exchange
            .run(context.executor(), workers)
            .thenAccept(response -> finish(context, exchange, response));
      }
      if (!exchange.isReadOnly()) {
        return;
      }
      ahead++;
    }
  }

  private void finish(ChannelHandlerContext context, Exchange exchange, FullHttpResponse response) {
    if (!context.executor().inEventLoop() || advancing) {
      context.executor().execute(() -> finish(context, exchange, response));
      return;
    }
    exchange.answer(response);
    if (context.channel().isActive()) {
      advance(context);
    } else {
      exchange.abandon();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    endBody();
    unanswered.forEach(Exchange::abandon);
    unanswered.clear();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Closing the connection from {}", context.channel().remoteAddress(), cause);
    context.close();
  }
}
