package io.evenkeel.tools.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.evenkeel.net.Sockets;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Map;

/** An HTTP server on loopback that has a reply ready for each request body. */
final class StandIn implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final int MAX_REQUEST_BYTES = 1 << 16;

  private final Map<String, byte[]> replies;
  private final EventLoopGroup threads = Sockets.threads("stand-in", 2);
  private final URI url;

  StandIn(Map<String, byte[]> replies) {
    this.replies = replies;
    var setUp =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            var whole = new HttpObjectAggregator(MAX_REQUEST_BYTES);
            channel.pipeline().addLast(new HttpServerCodec(), whole, new Requests());
          }
        };
    var server = new ServerBootstrap().group(threads).channel(Sockets.serverChannel());
    Channel listener = server.childHandler(setUp).bind(HOST, 0).syncUninterruptibly().channel();
    url =
        URI.create(
            "http://" + HOST + ":" + ((InetSocketAddress) listener.localAddress()).getPort());
  }

  URI url() {
    return url;
  }

  @Override
  public void close() {
    threads.shutdownGracefully(0, 1, SECONDS);
  }

  private final class Requests extends SimpleChannelInboundHandler<FullHttpRequest> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
      byte[] body = requireNonNull(replies.get(request.content().toString(UTF_8)));
      var reply =
          new DefaultFullHttpResponse(
              HttpVersion.HTTP_1_1, HttpResponseStatus.OK, Unpooled.wrappedBuffer(body));
      HttpUtil.setContentLength(reply, body.length);
      context.writeAndFlush(reply, context.voidPromise());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close(); // The client counts that as a failed search.
    }
  }
}
