package org.nareva.bench.node;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.concurrent.locks.ReentrantLock;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/** A Java agent that delays each {@code FileChannel.force}, one at a time, as a slow disk does. */
public final class FsyncAgent implements ClassFileTransformer, CodeTransform {
  /** The JDK's classes cannot name this one, so they find the hook in a system property. */
  private static final String HOOK_PROPERTY = "nareva.bench.fsyncHook";

  private final ReentrantLock disk = new ReentrantLock(true);
  private long delayMillis;

  private static final FsyncAgent INSTANCE = new FsyncAgent();

  private FsyncAgent() {}

  /** Writes the jar for {@code -javaagent}. The agent's class comes from the class path. */
  public static void writeJar(Path file) throws IOException {
    var manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().putValue("Premain-Class", FsyncAgent.class.getName());
    manifest.getMainAttributes().putValue("Can-Retransform-Classes", "true");
    new JarOutputStream(Files.newOutputStream(file), manifest).close();
  }

  public static void premain(@Nullable String arguments, Instrumentation instrumentation)
      throws ClassNotFoundException, UnmodifiableClassException {
    System.getProperties().put(HOOK_PROPERTY, (Runnable) INSTANCE::occupyDisk);
    Class<?> channel = Class.forName("sun.nio.ch.FileChannelImpl");
    instrumentation.addTransformer(INSTANCE, true);
    instrumentation.retransformClasses(channel);
    instrumentation.removeTransformer(INSTANCE);
  }

  /** Also applies to the fsyncs that are waiting. */
  static void setDelay(long millis) {
    synchronized (INSTANCE) {
      INSTANCE.delayMillis = millis;
      INSTANCE.notifyAll();
    }
  }

  @Override
  public byte @Nullable [] transform(
      @Nullable ClassLoader loader,
      String name,
      @Nullable Class<?> redefined,
      ProtectionDomain domain,
      byte[] bytes) {
    return redefined == null
        ? null
        : ClassFile.of()
            .transformClass(
                ClassFile.of().parse(bytes),
                ClassTransform.transformingMethodBodies(
                    method -> method.methodName().equalsString("force"), this));
  }

  @Override
  public void atStart(CodeBuilder code) {
    ClassDesc properties = ClassDesc.of("java.util.Properties");
    ClassDesc runnable = ClassDesc.of("java.lang.Runnable");
    code.invokestatic(
            ClassDesc.of("java.lang.System"), "getProperties", MethodTypeDesc.of(properties))
        .ldc(HOOK_PROPERTY)
        .invokevirtual(properties, "get", MethodTypeDesc.of(CD_Object, CD_Object))
        .checkcast(runnable)
        .invokeinterface(runnable, "run", MTD_void);
  }

  @Override
  public void accept(CodeBuilder code, CodeElement element) {
    code.with(element);
  }

  private void occupyDisk() {
    disk.lock();
    try {
      awaitDelay();
    } finally {
      disk.unlock();
    }
  }

  /** Like a system call that waits for a disk, this ignores interrupts. */
  private synchronized void awaitDelay() {
    long startNanos = System.nanoTime();
    boolean interrupted = false;
    long remainingMillis;
    while ((remainingMillis = delayMillis - (System.nanoTime() - startNanos) / 1_000_000) > 0) {
      try {
        wait(remainingMillis);
      } catch (InterruptedException _) {
        interrupted = true;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
