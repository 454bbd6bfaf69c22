#define _GNU_SOURCE
#include <link.h>
#include <malloc.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
#define H (2ul<<20)
static int f(struct dl_phdr_info*i,size_t s,void*d){for(int k=0;k<i->dlpi_phnum;k++){const ElfW(Phdr)*p=i->dlpi_phdr+k;if(p->p_type==PT_LOAD&&(p->p_flags&PF_X)){void*a=(void*)((i->dlpi_addr+p->p_vaddr)&~4095ul);madvise(a,p->p_memsz,MADV_HUGEPAGE);if(madvise(a,p->p_memsz,25)&&getenv("V"))perror("collapse");}}return 1;}
void*volatile keep;
__attribute__((constructor)) static void init(){ if(getenv("TEXT"))dl_iterate_phdr(f,0);
if(getenv("HEAP")){mallopt(M_ARENA_MAX,1);mallopt(M_MMAP_MAX,0);mallopt(M_TRIM_THRESHOLD,1<<30);keep=memalign(H,16);char*p=keep=malloc(200<<20);madvise((void*)((size_t)p&~(H-1)),200<<20,MADV_HUGEPAGE);madvise((void*)((size_t)p&~(H-1)),H,25);free(p);while((char*)(keep=malloc(60000))<p);while((char*)(keep=malloc(1000))<p);}}
