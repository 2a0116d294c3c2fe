package io.evenkeel.net;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Burst;
import io.evenkeel.runtime.Message;
import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.ByteWriter;
import io.evenkeel.wire.MalformedException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One TCP connection, dialled or accepted. Messages wait in it while it is being dialled. */
final class Connection extends ByteToMessageDecoder {
  /** The most that may wait for all peers before more is dropped. */
  static final int MAX_BYTES = 128 << 20;

  private static final int JOINED_BYTES = 64 << 10;
  private static final int MAX_HELLO_BYTES = 1024;
  private static final long CROSSING_NANOS = Duration.ofSeconds(2).toNanos();
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  private static final int REUSED_BYTES = 1 << 20;

  /** The frame that is being read. A message copies whatever it keeps. */
  private static final ThreadLocal<byte[]> FRAME =
      ThreadLocal.withInitial(() -> new byte[REUSED_BYTES]);

  private final NettyNetwork network;
  private final long createdNanos = System.nanoTime();
  private final boolean dialled;
  private volatile long usedNanos = createdNanos;
  private @Nullable PeerLane lane;

  /** A large frame that has come in part. The channel's buffer would copy it again and again. */
  private @Nullable ByteBuffer large;

  /** What is left of a frame that is not held. */
  private int bytesToSkip;

  // Changed under this lock. While frames wait and the connection is open, a flush is on its way
  // or they linger.
  private List<byte[]> waiting = new ArrayList<>();
  private boolean flushDue;
  private boolean lingers;
  private volatile long waitingBytes;
  private volatile @Nullable ChannelHandlerContext open;

  /** The lane is null for an accepted connection, until its hello arrives. */
  Connection(NettyNetwork network, @Nullable PeerLane lane) {
    this.network = network;
    this.lane = lane;
    dialled = lane != null;
  }

  /** Whether this node dialled it so lately that the peer may have dialled without knowing. */
  boolean isFreshlyDialled() {
    return dialled && System.nanoTime() - createdNanos < CROSSING_NANOS;
  }

  /** The message may wait for another for that long. */
  void send(Message message, long lingerNanos) {
    byte[] frame = network.level().encode(message);
    MessageCounts.SENT.add(message, frame.length);
    usedNanos = System.nanoTime();
    ChannelHandlerContext idle = queue(frame, lingerNanos);
    if (idle != null) {
      Burst.wake(() -> flushSoon(idle));
    }
  }

  /** Sends the messages that linger. */
  void hurry() {
    ChannelHandlerContext idle = orderFlush();
    if (idle != null) {
      flushSoon(idle);
    }
  }

  private void flushSoon(ChannelHandlerContext context) {
    try {
      context.executor().execute(() -> flush(context));
    } catch (RejectedExecutionException _) {
      LOG.debug("Dropped a message, because the network has closed");
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
    try (var _ = Burst.begin()) {
      super.channelRead(context, bytes);
    }
  }

  /** Returns the context to flush, if the caller must see to that. */
  private synchronized @Nullable ChannelHandlerContext queue(byte[] frame, long lingerNanos) {
    if (!network.unsent.admits(unsentBytes(), frame.length)) {
      return null;
    }
    waitingBytes += Integer.BYTES + frame.length;
    waiting.add(frame);
    if (lingerNanos <= 0 || flushDue || open == null || waitingBytes > JOINED_BYTES) {
      return orderFlush();
    }
    lingers = true;
    network.lingering.add(this, lingerNanos);
    return null;
  }

  /** Returns the context to flush, unless a flush is on its way or there is none yet. */
  private synchronized @Nullable ChannelHandlerContext orderFlush() {
    boolean wasDue = flushDue;
    flushDue = true;
    return wasDue ? null : open;
  }

  /** What waits here and in the channel, which counts up to {@link #MAX_BYTES}. */
  long unsentBytes() {
    ChannelHandlerContext context = open;
    return context == null || !context.channel().isActive()
        ? waitingBytes
        : waitingBytes + MAX_BYTES - context.channel().bytesBeforeUnwritable();
  }

  /** What was sent together shares a buffer, a TLS record and a system call. */
  private void flush(ChannelHandlerContext context) {
    List<byte[]> frames;
    long bytes;
    synchronized (this) {
      open = context;
      frames = waiting;
      bytes = waitingBytes;
      waiting = new ArrayList<>();
      flushDue = false;
      if (lingers) {
        lingers = false;
        network.lingering.remove(this);
      }
    }
    if (bytes > JOINED_BYTES) {
      for (byte[] frame : frames) {
        context.write(Unpooled.copyInt(frame.length), context.voidPromise());
        context.write(Unpooled.wrappedBuffer(frame), context.voidPromise());
        handedToChannel(Integer.BYTES + frame.length);
      }
    } else if (bytes > 0) {
      ByteBuf joined = context.alloc().directBuffer((int) bytes);
      frames.forEach(frame -> joined.writeInt(frame.length).writeBytes(frame));
      context.write(joined, context.voidPromise());
      handedToChannel(bytes);
    }
    context.flush();
  }

  /** The channel counts them now, so a long backlog must not count here as well. */
  private synchronized void handedToChannel(long bytes) {
    waitingBytes -= bytes;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (lane != null) {
      ClusterConfig cluster = network.cluster();
      ByteWriter hello =
          new Hello(cluster.clusterId(), network.self(), lane.kind())
              .encode(lane.peer(), cluster.coordinators());
      context.write(Unpooled.copyInt(hello.size()));
      context.write(Unpooled.wrappedBuffer(hello.view()));
    }
    flush(context);
    context.channel().closeFuture().addListener(_ -> dropLarge());
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    usedNanos = System.nanoTime();
    if (bytesToSkip > 0) {
      int skipped = Math.min(bytesToSkip, in.readableBytes());
      in.skipBytes(skipped);
      bytesToSkip -= skipped;
      return;
    }
    if (large != null && lane != null) {
      readOn(lane.peer(), large, in);
      return;
    }
    if (in.readableBytes() < Integer.BYTES) {
      return;
    }
    int length = in.getInt(in.readerIndex());
    if (length < 0 || (lane == null && length > MAX_HELLO_BYTES)) {
      in.skipBytes(in.readableBytes());
      throw new MalformedException("it sent a frame of " + length + " bytes");
    }
    if (length > REUSED_BYTES) {
      in.skipBytes(Integer.BYTES);
      beginLarge(context, length);
    } else if (in.readableBytes() - Integer.BYTES >= length) {
      byte[] bytes = FRAME.get();
      in.skipBytes(Integer.BYTES).readBytes(bytes, 0, length);
      var frame = new ByteReader(bytes, length);
      if (lane == null) {
        Hello hello = Hello.read(frame, network.cluster(), network.self());
        lane = new PeerLane(hello.sender(), hello.kind());
        network.accepted(lane, this, context.channel());
      } else {
        receive(lane.peer(), frame);
      }
    }
  }

  private void beginLarge(ChannelHandlerContext context, int length) {
    if (!context.channel().isOpen()) {
      bytesToSkip = length; // Nothing would give its room back.
    } else if (network.arriving.take(length)) {
      large = ByteBuffer.allocate(length);
    } else {
      LOG.warn(
          "Skipped a message of {} bytes from {}. With others that are arriving, it needs a heap of {} bytes",
          length,
          context.channel().remoteAddress(),
          3 * (network.arriving.heldBytes() + length));
      bytesToSkip = length;
    }
  }

  private void dropLarge() {
    if (large != null) {
      bytesToSkip = large.capacity() - large.position();
      network.arriving.giveBack(large.capacity());
      large = null;
    }
  }

  @SuppressWarnings("ByteBufferBackingArray") // It was allocated whole, on the heap.
  private void readOn(Address from, ByteBuffer frame, ByteBuf in) {
    in.readBytes(frame.limit(Math.min(frame.capacity(), frame.position() + in.readableBytes())));
    if (frame.position() == frame.capacity()) {
      dropLarge();
      receive(from, new ByteReader(frame.array()));
    }
  }

  private void receive(Address from, ByteReader frame) {
    int bytes = frame.remaining();
    Message message;
    try {
      message = network.level().read(frame);
    } catch (MalformedException e) {
      // Normal while this node is starting and does not yet listen for everything.
      LOG.debug("Dropped a message from {}: {}", from, e.getMessage());
      return;
    }
    MessageCounts.RECEIVED.add(message, bytes);
    network.received(from, message);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (event instanceof IdleStateEvent && isQuiet()) {
      forget(false);
      context.close();
    } else {
      super.userEventTriggered(context, event);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    forget(!isQuiet());
  }

  private boolean isQuiet() {
    return System.nanoTime() - usedNanos >= network.idlePeriod().toNanos();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (!(failure instanceof IOException)) {
      LOG.warn(
          "Closing the connection with {}: {}",
          context.channel().remoteAddress(),
          failure.toString());
    }
    context.close();
  }

  /** Takes this connection out of use. */
  void forget(boolean failed) {
    if (lane != null) {
      network.closed(lane, this, failed);
    }
  }
}
